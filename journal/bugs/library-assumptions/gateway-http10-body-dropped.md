# A PUT without a body length emptied a record or retired a contract

- **Found by:** an independent model-run test of the gateway.
- **Symptom:** An HTTP/1.0 PUT without `Content-Length`, or any PUT whose body was omitted, answered 200 and stored or
  approved nothing but the empty string.
- **Cause:** Go's HTTP server reports the length 0 for such a request, and the gateway took that for an empty body.
- **Fix:** It answers 400 unless the request states the length or is chunked. `Content-Length: 0` remains the way to
  retire a contract, so an HTTP library that adds that header for an omitted body still does so.
- **Cost:** `curl -X PUT` needs `--data-binary ''` for an empty body.
- **Tests:** `TestPutWithoutBodyLengthSendsNothing`.
