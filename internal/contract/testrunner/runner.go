package testrunner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	starlarkjson "go.starlark.net/lib/json"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
)

const (
	sourceSuffix = ".star"
	testSuffix   = "_test.star"
	testPrefix   = "test_"
	// maxTestSteps ends a test that does not terminate.
	maxTestSteps = 1 << 30
	// maxTestFileBytes is above the limit of a contract, because tests contain sample data.
	maxTestFileBytes = 4 * script.MaxSourceBytes
)

// Result is the outcome of one test function.
type Result struct {
	File string `json:"file"`
	Name string `json:"name"`
	// Failure is empty if the test passed.
	Failure string `json:"failure,omitempty"`
	// MaxSteps is the charge of the test's most expensive call.
	MaxSteps int `json:"max_steps"`
	// Output holds what the test and the contract printed.
	Output []string `json:"output,omitempty"`
}

// FindContracts returns the contracts that paths name. A path is a contract, its
// test file, or a directory, which stands for the contracts in it that have tests.
func FindContracts(paths []string) (contracts []string, err error) {
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		if !info.IsDir() {
			contracts = append(contracts, path)
			continue
		}
		entries, err := os.ReadDir(path)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if strings.HasSuffix(entry.Name(), testSuffix) {
				contracts = append(contracts, filepath.Join(path, entry.Name()))
			}
		}
	}
	if len(contracts) == 0 {
		return nil, fmt.Errorf("no file named *%s in %s", testSuffix, strings.Join(paths, ", "))
	}
	for index, path := range contracts {
		if base, isTest := strings.CutSuffix(path, testSuffix); isTest {
			contracts[index] = base + sourceSuffix
		}
	}
	slices.Sort(contracts)
	return slices.Compact(contracts), nil
}

// RunTests runs, in source order, the tests of the contract at path whose names match filter.
// An error means that the contract or its test file did not load.
func RunTests(ctx context.Context, path string, filter *regexp.Regexp) ([]Result, error) {
	source, err := boundedfile.Read(path, script.MaxSourceBytes)
	if err == nil {
		source, err = BundleSource(path, source)
	}
	if err = cmp.Or(err, script.CheckSourceText(path, source)); err != nil {
		return nil, err
	}
	program, failure := script.Compile(path, source, &script.Budget{Steps: script.MaxSteps - contract.ApprovalSteps})
	if failure != nil {
		return nil, failure
	}
	if err := cmp.Or(program.PurgeableError, program.CheckDeclarations()); err != nil {
		return nil, err
	}
	testPath := strings.TrimSuffix(path, sourceSuffix) + testSuffix
	tests, err := loadTests(ctx, testPath)
	if err != nil {
		return nil, err
	}
	name := strings.TrimSuffix(filepath.Base(path), sourceSuffix)
	var results []Result
	for _, test := range tests {
		if !filter.MatchString(test.Name()) {
			continue
		}
		result := Result{File: testPath, Name: test.Name()}
		err := runThread(ctx, &result, func(thread *starlark.Thread) error {
			_, err := starlark.Call(thread, test, starlark.Tuple{newFixture(name, program, &result)}, nil)
			return err
		})
		if err != nil {
			result.Failure = err.Error()
		}
		results = append(results, result)
	}
	return results, ctx.Err()
}

// BundleSource adds the libraries that source, which is the file at path, loads.
func BundleSource(path string, source []byte) ([]byte, error) {
	return script.Bundle(path, source, func(library string) ([]byte, error) {
		return boundedfile.Read(filepath.Join(filepath.Dir(path), filepath.FromSlash(library)), script.MaxSourceBytes)
	})
}

func readSource(path string, maxBytes int) ([]byte, error) {
	source, err := boundedfile.Read(path, maxBytes)
	if err != nil {
		return nil, err
	}
	return source, script.CheckSourceText(path, source)
}

func loadTests(ctx context.Context, path string) (tests []*starlark.Function, err error) {
	source, err := readSource(path, maxTestFileBytes)
	if err != nil {
		return nil, fmt.Errorf("the contract compiles, but its tests cannot be read: %w", err)
	}
	var globals starlark.StringDict
	err = runThread(ctx, &Result{}, func(thread *starlark.Thread) (err error) {
		options := &syntax.FileOptions{Set: true, While: true, Recursion: true, TopLevelControl: true}
		globals, err = starlark.ExecFileOptions(options, thread, path, strings.TrimPrefix(string(source), "\uFEFF"), starlark.StringDict{"json": starlarkjson.Module})
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, name := range globals.Keys() {
		if test, isFunction := globals[name].(*starlark.Function); isFunction && strings.HasPrefix(name, testPrefix) {
			tests = append(tests, test)
		}
	}
	if len(tests) == 0 {
		return nil, fmt.Errorf("%s defines no function named %s*", path, testPrefix)
	}
	slices.SortStableFunc(tests, func(a, b *starlark.Function) int { return int(a.Position().Line - b.Position().Line) })
	return tests, nil
}

// runThread runs work until ctx ends. Its error begins with the positions in the test file, outermost first.
func runThread(ctx context.Context, result *Result, work func(*starlark.Thread) error) error {
	thread := &starlark.Thread{Print: func(_ *starlark.Thread, text string) { result.Output = append(result.Output, text) }}
	thread.SetMaxExecutionSteps(maxTestSteps)
	defer context.AfterFunc(ctx, func() { thread.Cancel("interrupted") })()
	err := work(thread)
	evaluation, isEvaluation := errors.AsType[*starlark.EvalError](err)
	if !isEvaluation {
		return err
	}
	var positions strings.Builder
	for _, frame := range evaluation.CallStack[:min(len(evaluation.CallStack), script.MaxCallDepth)] {
		if frame.Pos.Line > 0 {
			positions.WriteString(frame.Pos.String() + ": ")
		}
	}
	return errors.New(positions.String() + evaluation.Msg)
}
