package main

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// positiveFlagNames lists the integer flags whose default, 0, stands for their omission.
var positiveFlagNames = []string{"header-line", "height", "limit", "max-open"}

// prerequisiteAnnotation names the flag without which the annotated one would have no effect.
const prerequisiteAnnotation = "cordon_prerequisite"

// strictValue rejects each value that pflag would drop, take for an omitted flag or read in another base.
type strictValue struct {
	pflag.Value
	flag *pflag.Flag
	// previousText is valid if flag.Changed.
	previousText string
}

// Set implements pflag.Value.
func (v *strictValue) Set(text string) (err error) {
	if text == "" {
		return errors.New("the value is empty; pass one, or omit the flag")
	}
	if _, isList := v.Value.(pflag.SliceValue); !isList && v.flag.Changed && text != v.previousText {
		return errors.New("the flag is repeated, but takes only one value")
	}
	v.previousText = text
	switch valueType := v.Type(); {
	case strings.HasSuffix(valueType, "Slice"):
		err = checkList(text)
	case strings.HasPrefix(valueType, "int"), strings.HasPrefix(valueType, "uint"):
		text, err = v.normalizeInteger(text)
	case strings.HasPrefix(valueType, "float") && strings.Trim(text, "0123456789.eE+-") != "":
		err = errors.New("expected a decimal number")
	case valueType == "duration":
		err = v.checkDuration(text)
	}
	if err != nil {
		return err
	}
	return v.Value.Set(text)
}

// checkList rejects a line break, because pflag reads only the first line of a list.
func checkList(text string) error {
	if strings.ContainsAny(text, "\r\n") || slices.Contains(strings.Split(text, ","), "") {
		return errors.New("expected nonempty values on one line, separated by commas")
	}
	return nil
}

// normalizeInteger removes leading zeros, which pflag reads as octal. Only an amount, of type int64, may be negative.
func (v *strictValue) normalizeInteger(text string) (string, error) {
	switch number, isDecimal := new(big.Int).SetString(text, 10); {
	case !isDecimal:
		return "", errors.New("expected a decimal integer")
	case number.Sign() <= 0 && slices.Contains(positiveFlagNames, v.flag.Name):
		return "", errors.New("expected a positive integer; for the default, omit the flag")
	case number.Sign() < 0 && v.Type() != "int64":
		return "", errors.New("expected a non-negative integer")
	default:
		return number.String(), nil
	}
}

// checkDuration accepts zero only where it is the default.
func (v *strictValue) checkDuration(text string) error {
	duration, err := time.ParseDuration(text)
	if err != nil || duration < 0 || duration == 0 && v.flag.DefValue != "" {
		return errors.New("expected a positive duration such as 30s")
	}
	return nil
}

// markFlagPrerequisite makes the flag name of command an error unless the flag prerequisiteName is given too.
func markFlagPrerequisite(command *cobra.Command, name, prerequisiteName string) {
	cobra.CheckErr(command.Flags().SetAnnotation(name, prerequisiteAnnotation, []string{prerequisiteName}))
}

func checkFlagPrerequisites(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		for _, prerequisiteName := range flag.Annotations[prerequisiteAnnotation] {
			if !command.Flags().Changed(prerequisiteName) {
				err = fmt.Errorf("--%s needs --%s", flag.Name, prerequisiteName)
			}
		}
	})
	return err
}

// enforceStrictFlags applies strictValue to every flag of command and its descendants.
func enforceStrictFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		// The help omits a zero default. For a wrapped value, pflag recognizes only "", "0" and "false" as zero.
		if flag.DefValue == "[]" || flag.DefValue == "0s" {
			flag.DefValue = ""
		}
		flag.Value = &strictValue{Value: flag.Value, flag: flag}
	})
	for _, child := range command.Commands() {
		enforceStrictFlags(child)
	}
}
