package main

import (
	"errors"
	"math/big"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// decimalValue is an integer flag in base 10. pflag alone reads a leading zero as octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	number, isDecimal := new(big.Int).SetString(text, 10)
	if !isDecimal {
		return errors.New("expected a decimal integer")
	}
	return v.Value.Set(number.String())
}

// requireDecimalFlags applies decimalValue to the integer flags of command and its descendants.
func requireDecimalFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "int", "int32", "int64", "uint", "uint32", "uint64":
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, child := range command.Commands() {
		requireDecimalFlags(child)
	}
}
