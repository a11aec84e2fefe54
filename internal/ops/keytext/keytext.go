// Package keytext turns keys, which are arbitrary bytes, into words that people can type and read.
//
// A word that starts with 0x is hex, in either case. Any other word stands for its own bytes. Show
// keys only through this package: what it returns never holds a control character.
package keytext

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/rangetable"

	"quarry.example/quarry/region"
)

// Parse returns the bytes that word stands for.
func Parse(word string) ([]byte, error) {
	if !isHex(word) {
		return []byte(word), nil
	}
	key, err := hex.DecodeString(word[2:])
	if err != nil {
		return nil, fmt.Errorf("%.64q starts with 0x but is not pairs of hex digits; as text, it is written %.130s",
			word, toHex([]byte(word)))
	}
	return key, nil
}

// Format returns a word that Parse turns back into key: the key itself if it is printable text,
// and hex if not.
func Format(key []byte) string {
	if !IsText(key) {
		return toHex(key)
	}
	return string(key)
}

// IsText says whether Format leaves key as it is.
func IsText(key []byte) bool {
	rest := pastPlainASCII(key)
	return !isHex(string(key[:min(len(key), 2)])) && utf8.Valid(rest) && !bytes.ContainsFunc(rest, unprintable)
}

// known is fixed, while package unicode follows the compiler. A key's form is stored in destinations, and must outlast a new build.
var known = rangetable.Assigned("15.0.0")

func unprintable(r rune) bool {
	return !unicode.IsPrint(r) || r > unicode.MaxLatin1 && !unicode.Is(known, r)
}

// pastPlainASCII skips printable ASCII, eight bytes at a time.
func pastPlainASCII(text []byte) []byte {
	const eachByte = 0x0101010101010101
	for ; len(text) >= 8; text = text[8:] {
		// One of these sets the top bit of the first byte that is below a space or above a tilde.
		word := binary.LittleEndian.Uint64(text)
		if (word|(word+eachByte)|(word-' '*eachByte))&(0x80*eachByte) != 0 {
			break
		}
	}
	return text
}

// needsQuotes reports whether a shell might give r a meaning of its own.
func needsQuotes(r rune) bool {
	return (r < '0' || r > '9') && (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && !strings.ContainsRune("_./:@%+,=-", r)
}

// Quote is Format for tables and messages: the result can be pasted into a shell as one argument,
// and is never mistaken for a flag.
func Quote(key []byte) string {
	word := Format(key)
	switch {
	case strings.HasPrefix(word, "-") || strings.ContainsAny(word, `'\`):
		return toHex(key)
	case word == "" || word[0] == '=' || strings.ContainsFunc(word, needsQuotes):
		return "'" + word + "'"
	default:
		return word
	}
}

// Bounds quotes both ends of r, naming the ends of the keyspace (start) and (end).
func Bounds(r region.Range) (start, end string) {
	start, end = "(start)", "(end)"
	if len(r.Start) > 0 {
		start = Quote(r.Start)
	}
	if len(r.End) > 0 {
		end = Quote(r.End)
	}
	return start, end
}

// Range writes r as "start .. end".
func Range(r region.Range) string {
	start, end := Bounds(r)
	return start + " .. " + end
}

func isHex(word string) bool { return strings.HasPrefix(word, "0x") || strings.HasPrefix(word, "0X") }

func toHex(key []byte) string { return "0x" + hex.EncodeToString(key) }
