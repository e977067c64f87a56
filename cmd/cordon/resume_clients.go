package main

import (
	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/company"
)

func newResumeClientsCommand() *cobra.Command {
	const summary = "Confirm that the revocations and purges that a restore lost are repeated, and admit the earlier profiles again"
	return newDirectoryCommand("resume-clients", summary, func(directory *company.Directory) (string, error) {
		return "Confirmed. Next: cordon company update", directory.ResumeClients()
	})
}
