package gateway

import (
	"encoding/json"
	"strings"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
)

const evaluationsPath = collectionPath + "/contracts/{name}/evaluations"

// changesNothing reports whether the request only reads. An evaluation is a POST only because of its body.
func (e *exchange) changesNothing() bool {
	return isReadRequest(e.request) || e.request.Pattern == evaluationsPath
}

func (e *exchange) evaluateCall() error {
	function, err := e.requireParameter("function")
	if err != nil {
		return err
	}
	// A plus sign in an unescaped time zone arrives as a space.
	timestamp := strings.ReplaceAll(e.parameters.Get("time"), " ", "+")
	selection, err := clientjson.ParseEvaluationQuery(e.collection, e.parameters.Get("via"), e.parameters.Get("at"), timestamp)
	if err != nil {
		return newProblem(codeInvalidRequest, "%v", err)
	}
	var arguments json.RawMessage
	if len(e.body) > 0 {
		if err := json.Unmarshal(e.body, &arguments); err != nil {
			return newProblem(codeInvalidRequest, "the body must be the call's arguments as JSON: %v", err)
		}
	}
	if err := e.acquireFetchSlot(); err != nil {
		return err
	}
	evaluated, err := e.ledger.Evaluate(e.ctx, selection, client.Call(e.request.PathValue("name"), function, arguments))
	if err != nil {
		return err
	}
	return e.sendJSON(clientjson.ConvertEvaluation(e.collection, evaluated))
}
