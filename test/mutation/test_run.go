package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
)

// testRun is one "go test" of one package, which stops at the first failure.
type testRun struct {
	// overlayPath is empty for a run without a mutation.
	packagePath, overlayPath string
	isShort                  bool
	// selectedTests is empty to run all tests except skippedTests.
	selectedTests, skippedTests []string
}

// listTestRuns orders the runs by their cost: both tiers of the first package, and then each tier of the others.
func listTestRuns(packages []string, overlayPath string) (runs []testRun) {
	for _, group := range [][]string{packages[:1], packages[1:]} {
		for _, isShort := range []bool{true, false} {
			for _, packagePath := range group {
				runs = append(runs, testRun{packagePath: packagePath, overlayPath: overlayPath, isShort: isShort})
			}
		}
	}
	return runs
}

type testResult struct {
	failedTests []string
	// hasPanicked is true if the run ended with a panic instead of an assertion.
	hasPanicked bool
}

var (
	failurePattern  = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	lastTestPattern = regexp.MustCompile(`(?s).*=== (?:RUN|CONT) +(\w+)`)
	panicPattern    = regexp.MustCompile(`(?m)^(?:panic|fatal error): `)
	// requirePattern matches the stack of require.Value, an assertion that has no test to fail and therefore panics.
	requirePattern = regexp.MustCompile(`(?m)^\S+/internal/require\.Value\[`)
)

// runTests returns an error if the run fails without a failed test, as after a build error or a timeout.
func (r testRun) runTests(ctx context.Context) (testResult, error) {
	command := exec.CommandContext(ctx, "go", "test", "-v", "-failfast", "-vet=off", fmt.Sprint("-short=", r.isShort),
		"-skip="+buildNamePattern(r.skippedTests), "./"+r.packagePath)
	if len(r.selectedTests) > 0 {
		command.Args = append(command.Args, "-run="+buildNamePattern(r.selectedTests))
	}
	// The process tests build their own binary, which must have the mutation too.
	if r.overlayPath != "" {
		command.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+r.overlayPath)
	}
	output, err := command.CombinedOutput()
	if err == nil {
		return testResult{}, nil
	}
	result := parseFailures(string(output))
	if len(result.failedTests) == 0 {
		return result, fmt.Errorf("test %s: %w\n%s", r.packagePath, err, output[max(0, len(output)-2000):])
	}
	return result, nil
}

func buildNamePattern(tests []string) string { return "^(" + strings.Join(tests, "|") + ")$" }

// checkBaseline returns an error unless the tests that failed in r pass without the mutation.
func (r testRun) checkBaseline(ctx context.Context, failedTests []string) error {
	result, err := testRun{packagePath: r.packagePath, isShort: r.isShort, selectedTests: failedTests}.runTests(ctx)
	if len(result.failedTests) > 0 {
		return fmt.Errorf("%s fails without a mutation", r.qualifyNames(result.failedTests)[0])
	}
	return err
}

// parseFailures attributes a panic on another goroutine to the last test that started.
func parseFailures(output string) (result testResult) {
	if strings.Contains(output, "panic: test timed out") {
		return result
	}
	matches := failurePattern.FindAllStringSubmatch(output, -1)
	if panicPattern.MatchString(output) {
		result.hasPanicked = !requirePattern.MatchString(output)
		if matches == nil {
			matches = lastTestPattern.FindAllStringSubmatch(output, 1)
		}
	}
	for _, match := range matches {
		result.failedTests = append(result.failedTests, match[1])
	}
	return result
}

func (r testRun) qualifyNames(tests []string) (qualified []string) {
	for _, name := range tests {
		qualified = append(qualified, strings.TrimPrefix(r.packagePath, "internal/")+"."+name)
	}
	return qualified
}
