package main

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// nonemptyFlagNames lists the flags whose empty value, as from an unset shell variable, would act like their omission.
var nonemptyFlagNames = []string{"after", "as", "at", "digest", "from", "idempotency-key", "profile", "receipt", "until", "via"}

type nonemptyValue struct{ pflag.Value }

func (v nonemptyValue) Set(text string) error {
	if text == "" {
		return errors.New("the value is empty; pass one, or omit the flag")
	}
	return v.Value.Set(text)
}

// requireNonemptyFlags applies nonemptyValue to those flags of command and its descendants.
func requireNonemptyFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if slices.Contains(nonemptyFlagNames, flag.Name) && flag.Value.Type() == "string" {
			flag.Value = nonemptyValue{flag.Value}
		}
	})
	for _, child := range command.Commands() {
		requireNonemptyFlags(child)
	}
}
