package cli

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// mostStoreIDs is as many stores as a cluster can have.
const mostStoreIDs = 1 << 16

// storeIDs is a flag's IDs and runs of IDs, such as 1-3,7, in order. The flag may be repeated.
type storeIDs []uint64

var dash = regexp.MustCompile(`\s*[-–]\s*`)

func (ids *storeIDs) UnmarshalText(given []byte) error {
	runs := strings.FieldsFunc(dash.ReplaceAllString(string(given), "-"), func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	if len(runs) == 0 {
		runs = []string{""}
	}
	for _, run := range runs {
		from, to, isRun := strings.Cut(run, "-")
		first, err := strconv.ParseUint(from, 10, 64)
		last := first
		if isRun && err == nil {
			last, err = strconv.ParseUint(to, 10, 64)
		}
		if err != nil || first == 0 || last < first {
			return fmt.Errorf("%q is not a store's ID or a rising run of them, as in 1-3,7", run)
		}
		if last-first >= mostStoreIDs || len(*ids)+int(last-first) >= mostStoreIDs {
			return fmt.Errorf("a cluster has at most %s stores", count(mostStoreIDs))
		}
		for i := range last - first + 1 {
			*ids = append(*ids, first+i)
		}
	}
	slices.Sort(*ids)
	*ids = slices.Compact(*ids)
	return nil
}
