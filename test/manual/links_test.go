package manual

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const root = "../.."

var (
	link        = regexp.MustCompile(`\]\(([^)#:]*)(?:#([^)]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	mention     = regexp.MustCompile(`\bjournal/[\w/-]+\.md`)
	punctuation = regexp.MustCompile(`[^\pL\w -]`)
)

// anchors returns the names by which links reach a page's headings.
func anchors(t *testing.T, page string) (names []string) {
	text, err := os.ReadFile(page)
	require.NoError(t, err)
	for _, match := range heading.FindAllStringSubmatch(strings.ToLower(string(text)), -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(match[1], ""), " ", "-"))
	}
	return names
}

// eachFile visits the text of the repository's files that have one of the extensions.
func eachFile(t *testing.T, visit func(path, text string), extensions ...string) {
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "bin", "node_modules"}, entry.Name()):
			return fs.SkipDir
		case entry.IsDir() || !slices.Contains(extensions, filepath.Ext(path)):
			return nil
		}
		text, err := os.ReadFile(path)
		visit(path, string(text))
		return err
	}))
}

func TestLinksLeadSomewhere(t *testing.T) {
	eachFile(t, func(page, text string) {
		for _, match := range link.FindAllStringSubmatch(text, -1) {
			target, anchor := filepath.Join(filepath.Dir(page), cmp.Or(match[1], filepath.Base(page))), match[2]
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if anchor != "" && !slices.Contains(anchors(t, target), anchor) {
				t.Errorf("%s: %s has no heading #%s", page, target, anchor)
			}
		}
	}, ".md")
}

func TestCommentsNameJournalEntriesThatExist(t *testing.T) {
	eachFile(t, func(path, text string) {
		for _, entry := range mention.FindAllString(text, -1) {
			if _, err := os.Stat(filepath.Join(root, entry)); err != nil {
				t.Errorf("%s: %v", path, err)
			}
		}
	}, ".go", ".proto", ".sh")
}
