package queries

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"pinegate.example/cordon/test/harness"
)

// variableText matches a transaction ID's dependency entry and a time.
var variableText = regexp.MustCompile(`\[maker\+supplier:\d+\]|\d{4}-\d\d-\d\dT[\d:.]+Z`)

func (c *consortium) testCommands(t *testing.T) {
	startCommand := func(arguments string) *harness.Command {
		return harness.StartCommand(t, nil, append(strings.Split(arguments, " "), "--as", "maker", "--dir", c.Directory)...)
	}
	runTransaction := func(arguments string) (id string, position int) {
		command := startCommand(arguments)
		command.WaitForSuccess()
		id = strings.Fields(command.GetStandardError())[1]
		if _, err := fmt.Sscanf(id, "maker:%d", &position); err != nil {
			t.Fatalf("parse %q: %v", id, err)
		}
		return id, position
	}
	firstID, first := runTransaction("tx maker put cli/a one , put cli/\xff\x1b \u009b2J\ttwo --idempotency-key cli")
	watch := startCommand("watch maker cli/ --json --after " + firstID)
	_, second := runTransaction("delete maker cli/a")
	watch.WaitForOutput("\n")
	watch.SignalGroup(syscall.SIGINT)

	requireOutput := func(command *harness.Command, expected string) {
		t.Helper()
		expected = strings.NewReplacer("FIRST", fmt.Sprint(first), "SECOND", fmt.Sprint(second)).Replace(expected)
		if actual := variableText.ReplaceAllString(command.WaitForSuccess(), "~"); actual != expected {
			t.Errorf("output is\n%s\nexpected\n%s", actual, expected)
		}
	}
	requireOutput(watch, `{"id":"maker:SECOND~","time":"~","company":"maker","client":"maker/0","position":SECOND,`+
		`"writes":[{"key":"cli/a","exists":false,"position":SECOND}]}`+"\n")
	if advice := fmt.Sprintf("resume with --after %d", second); !strings.Contains(watch.GetStandardError(), advice) {
		t.Errorf("standard error lacks %q: %s", advice, watch.GetStandardError())
	}
	for arguments, expected := range map[string]string{
		"get maker cli/a none --at " + firstID:              "one\n(absent)\n",
		"get maker seed --from " + shared + " --at 0 --raw": "0",
		"scan maker cli/": `"cli/\xff\x1b"` + "\t" + `"\u009b2J\ttwo"` + "\n",
		"scan maker --reverse --start cli/ --end cli0 --limit 1 --at " + fmt.Sprint(first): `"cli/\xff\x1b"` + "\t" + `"\u009b2J\ttwo"` + "\n",
		"scan maker cli/ --json":                               `{"key_base64":"Y2xpL/8b","exists":true,"value":"\u009b2J\ttwo","position":FIRST}` + "\n",
		"scan maker cli/ --limit 1 --at " + fmt.Sprint(first):  "cli/a\tone\n",
		"history maker cli/a":                                  "maker:SECOND~\t~\tmaker\tmaker/0\t(absent)\nmaker:FIRST~\t~\tmaker\tmaker/0\tone\n",
		"history " + shared + " seed --via maker --at 0":       "genesis\t-\t-\t-\t0\n",
		"watch maker cli/a --after 0 --until " + firstID:       "maker:FIRST~\t~\tmaker\tmaker/0\n\tput\tcli/a\tone\n",
		"outcome maker cli":                                    "applied maker:FIRST~\n",
		"history " + shared + " seed --at 0 --json --limit 10": `{"exists":true,"value":"0","position":0}` + "\n",
	} {
		requireOutput(startCommand(arguments), expected)
	}
	for arguments, expected := range map[string]struct {
		exitCode int
		message  string
	}{
		"outcome maker never":        {6, "not found"},
		"outcome maker refused":      {3, "would be negative"},
		"scan maker --at 9999999":    {1, "has not reached"},
		"scan maker --at yesterday":  {1, "neither a position"},
		"history maker":              {1, "usage: cordon history"},
		"scan maker --via " + shared: {1, "cannot read"},
	} {
		command := startCommand(arguments)
		exit, hasFailed := errors.AsType[*exec.ExitError](command.WaitForExit())
		if !hasFailed || exit.ExitCode() != expected.exitCode || !strings.Contains(command.GetStandardError(), expected.message) {
			t.Errorf("%s: %v, %s; expected %+v", arguments, exit, command.GetStandardError(), expected)
		}
	}
}

func (c *consortium) testWatchLoadsRenewedProfile(t *testing.T) {
	profilePath := filepath.Join(t.TempDir(), "watch.json")
	harness.ReplaceFile(t, profilePath, c.GetClientProfilePath("maker", 0))
	watch := harness.StartCommand(t, nil, "watch", "maker", "renewal/", "--limit", "3", "--profile", profilePath, "--timeout", harness.Timeout.String())
	watch.WaitForStandardError("watching")
	putRecords := func(keys ...string) {
		for _, key := range keys {
			harness.RunCommand(t, "put", "maker", key, "1", "--as", "maker", "--dir", c.Directory)
		}
	}
	putRecords("renewal/1")
	watch.WaitForOutput("renewal/1")
	harness.ReplaceFile(t, profilePath, c.GetClientProfilePath("maker", 1))
	putRecords("renewal/2")
	watch.WaitForStandardError("reloaded the profile")
	putRecords("renewal/3", "renewal/4")
	if keys := regexp.MustCompile(`renewal/\d`).FindAllString(watch.WaitForSuccess(), -1); fmt.Sprint(keys) != "[renewal/1 renewal/2 renewal/3]" {
		t.Errorf("the feed has %q, expected each of the first three keys once", keys)
	}
}
