package regiontree

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The core may reach no clock, lock, goroutine or I/O of its own. Memory comes from package slab.
func TestCoreIsPure(t *testing.T) {
	allowed := strings.Fields(`bytes cmp encoding/binary errors fmt hash/maphash io iter math math/bits slices unsafe github.com/tidwall/btree
		quarry.example/quarry/region quarry.example/quarry/internal/keytree quarry.example/quarry/internal/slab
		quarry.example/quarry/internal/spoil`)
	for _, pattern := range []string{"*.go", "../keytree/*.go"} {
		names, err := filepath.Glob(pattern)
		require.NoError(t, err)
		require.NotEmpty(t, names)
		for _, name := range names {
			if strings.HasSuffix(name, "_test.go") {
				continue
			}
			file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
			require.NoError(t, err)
			for node := range ast.Preorder(file) {
				switch node := node.(type) {
				case *ast.ImportSpec:
					require.Contains(t, allowed, strings.Trim(node.Path.Value, `"`), name)
				case *ast.GoStmt, *ast.ChanType:
					t.Errorf("%s has a goroutine or a channel", name)
				}
			}
		}
	}
}
