package main

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"pinegate.example/cordon/internal/require"
)

func visitCommands(command *cobra.Command, visit func(command *cobra.Command, path []string)) {
	for _, child := range command.Commands() {
		visit(child, strings.Fields(child.CommandPath())[1:])
		visitCommands(child, visit)
	}
}

func TestEveryFlagValueIsUsedOrRejected(t *testing.T) {
	validValues := map[string][]string{"bool": {"true", "false"}, "duration": {"17s", "28s"}}
	invalidValues := map[string][]string{
		"int": {"0x10", "1_0", "-1"}, "int64": {"0x10"}, "uint": {"0b1"}, "uint64": {"0o7"}, "float64": {"NaN", "Inf", "0x1p4"},
		"duration": {"-1s"}, "stringSlice": {"a\nb", "a,", ","}, "intSlice": {"1,"},
	}
	visitCommands(newRootCommand(), func(command *cobra.Command, path []string) {
		command.InheritedFlags() // It adds the parents' persistent flags to Flags.
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			parseValues := func(values ...string) (string, error) {
				fresh, _, err := newRootCommand().Find(path)
				require.NoError(t, err)
				var arguments []string
				for _, value := range values {
					arguments = append(arguments, "--"+flag.Name+"="+value)
				}
				err = fresh.Flags().Parse(arguments)
				return fresh.Flag(flag.Name).Value.String(), err
			}
			values := validValues[flag.Value.Type()]
			if values == nil {
				values = map[bool][]string{false: {"17", "28"}, true: {"0/2", "1/2"}}[flag.Name == "part"]
			}
			if _, err := parseValues(values[0]); err != nil {
				t.Errorf("%s --%s rejects %q: %v", path, flag.Name, values[0], err)
			}
			if parsed, err := parseValues(values...); err == nil && (!strings.Contains(parsed, values[0]) || !strings.Contains(parsed, values[1])) {
				t.Errorf("%s --%s reduces the values %q to %q", path, flag.Name, values, parsed)
			}
			for _, value := range append(invalidValues[flag.Value.Type()], "") {
				if parsed, err := parseValues(value); err == nil {
					t.Errorf("%s --%s takes %q as %q, expected an error", path, flag.Name, value, parsed)
				}
			}
		})
	})
}

func TestEveryCommandRejectsExcessArguments(t *testing.T) {
	visitCommands(newRootCommand(), func(command *cobra.Command, path []string) {
		if strings.Contains(command.Use, "...") {
			return
		}
		// The usage line names each positional argument in upper case, and so the value of each flag.
		words, arguments := strings.Fields(command.Use), append(slices.Clone(path), "1")
		for index := 1; index < len(words); index++ {
			if words[index] != strings.ToLower(words[index]) && !strings.Contains(words[index-1], "--") {
				arguments = append(arguments, "1")
			}
		}
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(arguments)
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), " arg") && !strings.Contains(err.Error(), "unknown command") {
			t.Errorf("%s returned the error %v, expected one about its arguments", arguments, err)
		}
	})
}
