package company

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/envelope/envelopetest"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
)

func TestExecutorsAreReplacedInTurn(t *testing.T) {
	t.Parallel()
	c, d := foundCompany(t)
	getPath := func(format string, arguments ...any) string {
		return filepath.Join(c.root, fmt.Sprintf(format, arguments...))
	}
	replace := func(output, name string) error {
		return d.ReplaceExecutors(BundleOptions{Inventory: &wiring.Inventory{}, OutputDirectory: getPath("%s", output), NodeNames: []string{name}})
	}
	c.requireError(replace("unused", "a-s0-executor0"), "no bundle yet")
	require.Value(d.WriteBundles(BundleOptions{Inventory: &wiring.Inventory{}, OutputDirectory: getPath("bundles")}))
	c.requireError(replace("unused", "a-s0-orderer0"), "is not an executor")
	configPaths := make([]string, 3)
	for index := range configPaths {
		configPaths[index] = getPath("bundles/a-s0-executor%d/config.json", index)
	}
	for index := range 2 {
		name, output := fmt.Sprint("a-s0-executor", index), fmt.Sprint("replacement", index)
		c.requireNoError(replace(output+"-abandoned", name))
		require.Value(update.AdvanceReshare(t.Context(), configPaths[2], getPath("%s-abandoned/%s", output, TranscriptName)))
		c.requireNoError(replace(output, name))
		c.requireError(d.FinishReshare(getPath("%s-abandoned/%s", output, TranscriptName), getPath("unused")), "not the transcript")
		replacedPath, transcriptPath := configPaths[index], getPath("%s/%s", output, TranscriptName)
		configPaths[index] = getPath("%s/%s/config.json", output, name)
		for _, offset := range []int{1, 0, 2, 1, 0, 2} {
			require.Value(update.AdvanceReshare(t.Context(), configPaths[(index+offset)%3], transcriptPath))
		}
		_, err := d.WriteBundles(BundleOptions{Inventory: &wiring.Inventory{}, OutputDirectory: getPath("unused"), ReusedConfigPath: configPaths[index]})
		c.requireError(err, "replacement is not finished")
		c.requireNoError(d.FinishReshare(transcriptPath, getPath("filters%d", index)))
		announced := envelopetest.ReadContent(t, getPath("filters%d/%s", index, firstOrderer), getPath("bundles/%s/config.json", firstOrderer)).Update.Config
		if keys := announced.Directory.ReleaseKeys; len(keys) != 1 || int(keys[0].Generation) != index+1 {
			t.Errorf("the orderers' update has the release keys %v, expected generation %d", keys, index+1)
		}
		for _, orderer := range allOrderers {
			require.Value(update.Apply(t.Context(), getPath("bundles/%s/config.json", orderer), getPath("filters%d/%s", index, orderer)))
		}

		require.Value(d.WriteUpdates(UpdateOptions{OutputDirectory: getPath("updates%d", index)}))
		_, err = update.Apply(t.Context(), replacedPath, getPath("updates%d/%s", index, name))
		c.requireError(err, "it was replaced")
		for executor, path := range configPaths {
			require.Value(update.Apply(t.Context(), path, getPath("updates%d/a-s0-executor%d", index, executor)))
			if stored := require.Value(config.ReadNodeConfig(path)); stored.Reshare != nil || len(stored.CollectionSecrets) != 3 || len(stored.Wiring.Interfaces) != 2 {
				t.Errorf("executor %d keeps the resharing's state, or lacks its secrets or wiring", executor)
			}
		}
	}
}

func TestRestoredDirectoryRepeatsLostResharing(t *testing.T) {
	t.Parallel()
	c, now := startBundledCeremony(t), time.Now()
	restore := c.backUpDirectory()
	for index := range 2 {
		output := filepath.Join(c.root, fmt.Sprint("replacement", index))
		c.runSteps("a", func(d *Directory) error {
			d.env.Now = now.Add(time.Duration(index) * time.Second)
			return d.ReplaceExecutors(BundleOptions{Inventory: &wiring.Inventory{}, NodeNames: []string{allExecutors[1]}, OutputDirectory: output})
		})
		_, err := update.AdvanceReshare(c.Context(), c.getConfigPath(firstExecutor), filepath.Join(output, TranscriptName))
		c.requireNoError(err)
		restore()
	}
}
