package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/epcis"
	"pinegate.example/cordon/examples/vaccine/eventstore"
)

func newEventsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "events [IDENTIFIER]",
		Short:   "Print the events that name an identifier, or all that the company holds, as an EPCIS document",
		Example: "  vaccine events urn:epc:id:sgtin:9521234.000017.A2 --as distributor-a --format xml-1.2",
		Args:    cobra.MaximumNArgs(1),
	}
	format := command.Flags().String("format", "", "select the events captured as json-2.0, xml-1.2 or xml-2.0; needed if they are mixed")
	return runWithClient(command, func(ledger *client.Client, arguments []string) error {
		if !slices.Contains([]epcis.Format{"", epcis.FormatJSON, epcis.FormatXML1, epcis.FormatXML2}, epcis.Format(*format)) {
			return fmt.Errorf("--format is %q, expected json-2.0, xml-1.2 or xml-2.0", *format)
		}
		identifier := strings.Join(arguments, "")
		view, err := openView(command, ledger, identifier)
		if err != nil {
			return err
		}
		entries, err := view.Find(command.Context(), identifier)
		if err != nil {
			return err
		}
		return writeDocument(command.OutOrStdout(), entries, epcis.Format(*format))
	})
}

func newTraceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "trace PACK",
		Short:   "Print the history of a pack, with its containers, lot and raw materials, as far as the company may see it",
		Example: "  vaccine trace urn:epc:id:sgtin:9521234.000017.2 --as hospital-a",
		Args:    cobra.ExactArgs(1),
	}
	return runWithClient(command, func(ledger *client.Client, arguments []string) error {
		view, err := openView(command, ledger, arguments[0])
		if err != nil {
			return err
		}
		entries, err := view.Trace(command.Context(), arguments[0])
		if errors.Is(err, eventstore.ErrIncompleteTrace) {
			command.PrintErrf("warning: %v\n", err)
		} else if err != nil {
			return err
		}
		if len(entries) == 0 {
			return fmt.Errorf("%s holds no event of %q", ledger.GetCompany(), arguments[0])
		}
		return writeTrace(command.OutOrStdout(), entries)
	})
}

// openView warns about a malformed identifier, each stale collection and each record that the view skips.
func openView(command *cobra.Command, ledger *client.Client, identifier string) (*eventstore.View, error) {
	if _, err := epcis.CanonicalizeIdentifier(identifier); err != nil {
		command.PrintErrf("warning: only this exact spelling matches: %v\n", err)
	}
	view, err := eventstore.OpenView(command.Context(), ledger, func(collection, key string) {
		command.PrintErrf("warning: skipped the invalid record %q in %s\n", key, collection)
	})
	if err != nil {
		return nil, err
	}
	for _, collection := range view.ListStaleCollections() {
		command.PrintErrf("warning: %s did not answer or is closed; reading this company's copy, which may lack the latest events\n", collection)
	}
	return view, nil
}

// writeDocument writes each event of format once. Events are never converted, so a document has one format.
func writeDocument(output io.Writer, entries []eventstore.Entry, format epcis.Format) error {
	var originals []epcis.Original
	formats := map[epcis.Format]bool{}
	for _, entry := range eventstore.RemoveCopies(entries, format) {
		originals, formats[entry.Original.Format] = append(originals, entry.Original), true
	}
	if len(formats) > 1 {
		return fmt.Errorf("the events have the formats %s; select one with --format", slices.Sorted(maps.Keys(formats)))
	}
	buffer := bufio.NewWriter(output)
	if err := epcis.Write(buffer, time.Now(), originals); err != nil {
		return err
	}
	return buffer.Flush()
}

func writeTrace(output io.Writer, entries []eventstore.TraceEvent) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TIME (UTC)\tSTEP\tCAPTURED BY\tCOLLECTIONS")
	for _, entry := range entries {
		// A partner wrote the description, so its control characters are escaped.
		description := strings.Trim(strconv.Quote(describeEvent(entry)), `"`)
		eventTime := entry.Time.Format(time.DateTime)
		if entry.Time.IsZero() {
			eventTime = "unknown"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", eventTime, description, strings.Join(entry.Companies, ", "), strings.Join(entry.Collections, ", "))
	}
	return table.Flush()
}

func describeEvent(event eventstore.TraceEvent) string {
	description := cmp.Or(event.BusinessStep, string(event.Type))
	switch {
	case event.IsUnconfirmedRecall:
		description += " (unconfirmed recall; the lot is released)"
	case event.IsPartnerRecall:
		description += " (recalled; unconfirmed by the maker)"
	case event.UnconfirmedLot != "":
		_, lotNumber, _ := epcis.SplitGTIN(event.UnconfirmedLot)
		description += " (lot " + lotNumber + " is recalled; unconfirmed that the pack belongs to it)"
	case event.IsMaterialRecall:
		description += " (raw material recalled)"
	case event.Disposition != "":
		description += " (" + event.Disposition + ")"
	}
	if part := event.PartOfLot; part != nil {
		description += ", " + strings.TrimSpace(strconv.FormatFloat(part.Amount, 'f', -1, 64)+" "+part.Unit) + " of the lot"
	}
	return description
}
