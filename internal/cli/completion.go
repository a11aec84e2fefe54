package cli

import "fmt"

type completionCmd struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish. Add the output to that shell's start-up file."`
}

// The shell runs quarry itself to complete a line, so the script never goes out of date.
var completionScripts = map[string]string{
	"bash": "complete -o default -C quarry quarry",
	"zsh":  "autoload -U +X compinit bashcompinit && compinit && bashcompinit && complete -o default -C quarry quarry",
	"fish": "complete -c quarry -a '(env COMP_LINE=(commandline -cp) quarry)'",
}

func (c *completionCmd) Run(env *Env) error {
	_, err := fmt.Fprintln(env.Stdout, completionScripts[c.Shell])
	return err
}
