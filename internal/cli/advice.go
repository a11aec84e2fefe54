package cli

import (
	"cmp"
	"os"
	"regexp"
	"strings"
)

var (
	advisedCommand   = regexp.MustCompile("`quarry [^`]+")
	takesNoEndpoints = regexp.MustCompile("^`quarry (init|recover|meta|member vouch)\\b")
)

// aimAdvice gives the commands that stand in backquotes the flags which this one needed, so that they can be pasted.
func (f *endpointFlags) aimAdvice(env *Env, advice string) string {
	return advisedCommand.ReplaceAllStringFunc(advice, func(command string) string {
		endpoints := strings.Join(f.Endpoints, ",")
		if endpoints != "" && endpoints != cmp.Or(os.Getenv(envPrefix+"_ENDPOINTS"), usualEndpoints) && !takesNoEndpoints.MatchString(command) {
			command += " --endpoints " + shellWord(endpoints)
		}
		if env.TLSDir != os.Getenv(envPrefix+"_TLS") {
			command += " --tls " + shellWord(env.TLSDir)
		}
		return command
	})
}
