package clientcli

import (
	"context"
	"fmt"
	"io"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
)

// runEvaluation evaluates call, and prints its result to stdout, and everything else that it would do to stderr.
func runEvaluation(ctx context.Context, stdout, stderr io.Writer, options Options, collection string, call clientjson.Operation) error {
	selection, err := clientjson.ParseEvaluationQuery(collection, options.Via, options.At, options.Time)
	if err != nil {
		return err
	}
	return options.runWithClient(ctx, func(ctx context.Context, ledger *client.Client) error {
		evaluated, err := ledger.Evaluate(ctx, selection, client.Call(call.Key, *call.Function, call.Arguments))
		if err != nil {
			return explainQueryError(err)
		}
		converted := clientjson.ConvertEvaluation(collection, evaluated)
		if options.IsJSON {
			err = clientjson.WriteLine(stdout, converted)
		} else {
			fmt.Fprintf(stderr, "dry run of version %d of %s at %s in %d steps; nothing has changed, and there is no receipt\n",
				evaluated.Version, call.Key, converted.At, evaluated.StepCount)
			err = printEvaluation(stdout, stderr, evaluated)
		}
		if err == nil && evaluated.Reason != "" {
			return &OutcomeError{ExitRefused, fmt.Sprintf("it would be refused: %s: %s", evaluated.Reason, formatText(evaluated.Message))}
		}
		return err
	})
}

func printEvaluation(stdout, stderr io.Writer, evaluated *client.Evaluation) error {
	for _, text := range evaluated.Output {
		fmt.Fprintln(stderr, "print", formatText(text))
	}
	for _, write := range evaluated.Writes {
		if write.Exists {
			fmt.Fprintln(stderr, "put", formatText(write.Key), formatValue(write.Value))
		} else {
			fmt.Fprintln(stderr, "delete", formatText(write.Key))
		}
	}
	printEvents(stderr, evaluated.Events)
	for _, message := range evaluated.Messages {
		fmt.Fprintf(stderr, "message %s %s %s\n", formatText(message.Channel), formatText(message.Name), clientjson.EscapeUnprintable(message.Data))
	}
	if evaluated.Reason != "" {
		return nil
	}
	_, err := fmt.Fprintf(stdout, "%s\n", clientjson.EscapeUnprintable(evaluated.Value))
	return err
}
