package clientcli

import (
	"bytes"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
)

func printText(stdout, stderr io.Writer, receipt *client.Receipt, operations []clientjson.Operation) error {
	fmt.Fprintln(stderr, receipt.Status, receipt.ID)
	printEvents(stderr, receipt.Events)
	isCallResult := findCallResults(operations)
	for index, value := range receipt.Values {
		if _, err := fmt.Fprintln(stdout, formatResult(value, isCallResult[index])); err != nil {
			return fmt.Errorf("print the values of applied transaction %s: %w", receipt.ID, err)
		}
	}
	return nil
}

func printEvents(output io.Writer, events []client.Event) {
	for _, event := range events {
		if !event.IsSentMessage() {
			fmt.Fprintf(output, "event %s %s %s\n", event.Contract, formatText(event.Name), clientjson.EscapeUnprintable(event.Data))
		}
	}
}

// findCallResults returns the indexes of the values that the calls among operations return.
func findCallResults(operations []clientjson.Operation) map[int]bool {
	indexes, valueCount := map[int]bool{}, 0
	for _, operation := range operations {
		switch operation.Name {
		case "call":
			indexes[valueCount] = true
			valueCount++
		case "get", "add", "copy":
			valueCount++
		case "transfer":
			valueCount += 1 + len(operation.Destinations)
		}
	}
	return indexes
}

// printOutcomeValues prints values as printText does. An outcome lacks its operations, so any JSON without a position
// counts as the result of a call. Only an imported record has none either.
func printOutcomeValues(stdout io.Writer, values []client.Value) error {
	for _, value := range values {
		if _, err := fmt.Fprintln(stdout, formatResult(value, value.Position == 0 && jsontext.Value(value.Data).IsValid())); err != nil {
			return err
		}
	}
	return nil
}

func formatResult(value client.Value, isCallResult bool) string {
	// A call's JSON is compact, unlike that of some imported records.
	if isCallResult && value.Exists && !bytes.ContainsAny(value.Data, "\t\r\n") {
		return string(clientjson.EscapeUnprintable(value.Data))
	}
	return formatValue(value)
}

func printValues(stdout io.Writer, values []client.Value) error {
	for _, value := range values {
		if _, err := fmt.Fprintln(stdout, formatValue(value)); err != nil {
			return err
		}
	}
	return nil
}

// formatValue returns one unambiguous line that holds no control character.
func formatValue(value client.Value) string {
	if value.IsPurged {
		return purgedText
	}
	if !value.Exists {
		return absentText
	}
	return formatText(string(value.Data))
}

func printRaw(stdout io.Writer, values []client.Value, location string) error {
	if len(values) != 1 || !values[0].Exists {
		return fmt.Errorf("the record does not exist at %s", location)
	}
	_, err := stdout.Write(values[0].Data)
	return err
}
