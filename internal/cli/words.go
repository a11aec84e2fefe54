package cli

import (
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// count writes a number with its thousands marked.
func count(n uint64) string { return humanize.BigComma(new(big.Int).SetUint64(n)) }

func plural(n uint64, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return count(n) + " " + noun
}

func ago(t time.Time) string {
	return fmt.Sprint(max(0, time.Since(t)).Round(time.Second), " ago")
}

// text makes a string that someone else chose safe for a terminal and a table.
func text(s string) string {
	if quoted := strconv.Quote(s); quoted[1:len(quoted)-1] != s {
		return quoted
	}
	return s
}

func list(ids []uint64) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(ids), "[]"), " ", ",")
}
