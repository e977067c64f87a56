package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/company"
)

func newRetainCommand() *cobra.Command {
	var collection, text string
	command := newDirectoryCommand("retain", "Approve that orderers delete a collection's old blocks", func(directory *company.Directory) (string, error) {
		retention, err := parseRetention(text)
		if err != nil {
			return "", err
		}
		return "Approved. The longest retention of all members applies, and a restore needs backups that are younger. Next: cordon company update",
			directory.RetainLog(collection, retention)
	})
	addRequiredFlag(command, &collection, "collection", "the collection's `name`")
	addRequiredFlag(command, &text, "log", "how long orderers keep a block: a `duration` such as 30d or 36h, or forever")
	return command
}

func parseRetention(text string) (time.Duration, error) {
	if text == "forever" {
		return 0, nil
	}
	retention, err := time.ParseDuration(text)
	if digits, isDays := strings.CutSuffix(text, "d"); isDays {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(digits, 10, 16)
		retention = time.Duration(dayCount) * 24 * time.Hour
	}
	// In a retention, "3m" is more likely meant as months than as minutes.
	if err != nil || retention <= 0 || strings.Contains(text, "m") {
		return 0, fmt.Errorf("--log is %.80q, expected forever or a positive number of days, hours or seconds, such as 30d, 36h or 600s", text)
	}
	return retention, nil
}
