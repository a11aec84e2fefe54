// Package internal_test holds the rules for what may import what. Tests are free of them.
package internal_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// groups lists each folder of internal/, and what it may import from the others. All may import
// sdk/, and ops/keytext for printing keys.
var groups = map[string][]string{
	"serving":   {},
	"consensus": {},
	"hugepages": {},
	"objects":   {},
	"replica":   {"consensus", "feed/shard", "hugepages", "planner", "serving"},
	"gateway":   {"serving"},
	"feed":      {"serving"},
	"sink":      {"objects"},
	"planner":   {},
	// The simulator's checks share no logic with what they check.
	"sim": {"hugepages", "serving", "ops/localcluster", "ops/probe"},
	"ops": {"consensus", "feed", "gateway", "planner", "replica", "sink", "serving"},
	// Nothing but the command line depends on the simulator.
	"cli": {"consensus", "feed", "gateway", "hugepages", "objects", "ops", "planner", "replica", "sim", "sink", "serving"},
}

// The pure packages reach no clock, lock, goroutine or I/O of their own. Memory comes from package slab.
var (
	pure        = []string{"internal/replica/regiontree", "internal/replica/keytree", "internal/replica/plan"}
	pureImports = strings.Fields(`bytes cmp encoding/binary errors fmt hash/fnv hash/maphash io iter maps math math/bits slices sort unsafe github.com/tidwall/btree
		region internal/replica/keytree internal/replica/slab
		internal/spoil`)
)

var (
	forTestsOnly = []string{"internal/replica/regionmodel", "internal/replica/replicatest", "internal/replica/plan/plantest", "internal/consensus/disk/memdisk"}
	// A program that imports the public packages takes on none of these.
	serversModules = []string{"raft", "pebble", "prometheus", "grpc-gateway", "quarry/server"}
	serversNames   = []string{"grpc.NewServer", "x509.CreateCertificate"}
)

func TestImportRules(t *testing.T) {
	t.Chdir("..")
	for _, root := range []string{"internal", "sdk", "cmd"} {
		require.NoError(t, filepath.WalkDir(root, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
			if err == nil {
				checkFile(t, filepath.ToSlash(name), file)
			}
			return err
		}))
	}
	for _, folder := range slices.Concat(pure, forTestsOnly) {
		assert.DirExists(t, folder)
	}
	requirements, err := os.ReadFile("sdk/go.mod")
	require.NoError(t, err)
	for _, module := range serversModules {
		assert.NotContains(t, string(requirements), module)
	}
}

func checkFile(t *testing.T, name string, file *ast.File) {
	isPure := slices.Contains(pure, path.Dir(name))
	if rest, ok := strings.CutPrefix(name, "internal/"); ok {
		assert.Contains(t, groups, groupOf(rest), "%s is in no group", name)
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.ImportSpec:
			imported, isServers := strings.CutPrefix(strings.Trim(node.Path.Value, `"`), "quarry.example/quarry/server/")
			assert.True(t, !isServers || mayImport(name, imported), "%s imports %s", name, imported)
			if isPure {
				assert.Contains(t, pureImports, strings.TrimPrefix(imported, "quarry.example/quarry/"), name)
			}
		case *ast.GoStmt, *ast.ChanType:
			assert.False(t, isPure, "%s has a goroutine or a channel", name)
		case *ast.SelectorExpr:
			if from, ok := node.X.(*ast.Ident); ok && strings.HasPrefix(name, "sdk/") {
				assert.NotContains(t, serversNames, from.Name+"."+node.Sel.Name, name)
			}
		}
	}
}

// mayImport says whether a file may import a package of the servers' module.
func mayImport(file, imported string) bool {
	if slices.Contains(forTestsOnly, imported) || strings.HasPrefix(file, "sdk/") {
		return false
	}
	if strings.HasPrefix(file, "cmd/") {
		return true
	}
	group := groupOf(strings.TrimPrefix(file, "internal/"))
	return slices.ContainsFunc(append([]string{group, "ops/keytext"}, groups[group]...), func(allowed string) bool {
		return strings.HasPrefix(imported+"/", "internal/"+allowed+"/")
	})
}

func groupOf(name string) string {
	group, _, _ := strings.Cut(name, "/")
	return group
}

// A name in a stack trace or a comment then means one package. The generator of the HTTP routes
// names its package after the API's.
func TestNoTwoPackagesShareAName(t *testing.T) {
	t.Chdir("..")
	folders := map[string]string{}
	for _, root := range []string{"internal", "sdk"} {
		require.NoError(t, filepath.WalkDir(root, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, ".pb.gw.go") {
				return err
			}
			folder := filepath.Dir(name)
			if other, found := folders[filepath.Base(folder)]; found {
				assert.Equal(t, other, folder)
			}
			folders[filepath.Base(folder)] = folder
			return nil
		}))
	}
}
