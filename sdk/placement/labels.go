package placement

import (
	"fmt"
	"strings"
)

// ParseLabels adds to labels what people type for them: NAME=VALUE, or several of those between commas. It drops spaces
// around names and values, as a rule's flags do. A value may be empty.
func ParseLabels(labels map[string]string, typed string) error {
	for label := range strings.SplitSeq(strings.TrimRight(typed, ", "), ",") {
		name, value, found := strings.Cut(label, "=")
		name, value = strings.TrimSpace(name), strings.TrimSpace(value)
		earlier, repeated := labels[name]
		switch {
		case !found || name == "":
			return fmt.Errorf("%q is not NAME=VALUE: a label has one value, and a comma begins the next label", label)
		case strings.Contains(value, "="):
			return fmt.Errorf("%q has more than one '=': put a comma between labels, as in zone=z1,rack=r1", label)
		case repeated && earlier != value:
			return fmt.Errorf("the label %q is given both as %q and as %q", name, earlier, value)
		}
		labels[name] = value
	}
	return nil
}
