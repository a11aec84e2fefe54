package cli

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// count writes a number with its thousands marked.
func count(n uint64) string {
	digits := strconv.FormatUint(n, 10)
	for at := len(digits) - 3; at > 0; at -= 3 {
		digits = digits[:at] + "," + digits[at:]
	}
	return digits
}

func plural(n uint64, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return count(n) + " " + noun
}

// text makes a string that someone else chose safe for a terminal and a table.
func text(s string) string {
	if quoted := strconv.Quote(s); quoted[1:len(quoted)-1] != s {
		return quoted
	}
	return s
}

// shellWord quotes text, so that a shell takes it as it stands. What a terminal would not show is escaped.
func shellWord(s string) string {
	var word strings.Builder
	for character := range strings.SplitSeq(s, "") {
		switch r, _ := utf8.DecodeRuneInString(character); {
		case r == '\'':
			word.WriteString(`'\''`)
		case strconv.IsPrint(r) && utf8.ValidString(character):
			word.WriteString(character)
		default:
			for _, b := range []byte(character) {
				fmt.Fprintf(&word, `'$'\x%02x''`, b)
			}
		}
	}
	return "'" + word.String() + "'"
}

func list(ids []uint64) string {
	words := make([]string, len(ids))
	for i, id := range ids {
		words[i] = strconv.FormatUint(id, 10)
	}
	return strings.Join(words, ",")
}
