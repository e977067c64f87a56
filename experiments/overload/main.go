package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "overload:", err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	switch {
	case len(arguments) == 3 && arguments[0] == "light":
		return runLightClient(ctx, arguments[1], arguments[2], os.Stdout)
	case len(arguments) == 3 && arguments[0] == "report":
		return reportFiles(ctx, arguments[1], arguments[2], os.Stdout)
	default:
		return errors.New("expected the arguments light PROFILE COLLECTION, or report HISTORY LIGHT_HISTORY")
	}
}
