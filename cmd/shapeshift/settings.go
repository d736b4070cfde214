package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// setFromEnvironment fills the flags that were not given: --listen-peer from SHAPESHIFT_LISTEN_PEER.
func setFromEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "SHAPESHIFT_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value, set := os.LookupEnv(variable); set && !flag.Changed && err == nil {
			if err = flags.Set(flag.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", variable, err)
			}
		}
	})
	return err
}

// setFromFile fills the flags that are still not set, from a YAML file whose keys are their names.
func setFromFile(flags *pflag.FlagSet, path string) error {
	if path == "" {
		return nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("--config: %w", err)
	}
	var settings map[string]yaml.Node
	if err := yaml.Unmarshal(text, &settings); err != nil {
		return fmt.Errorf("%s should have lines such as \"site: genoa\": %s",
			path, strings.Join(strings.Fields(err.Error()), " "))
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		flag, setting := flags.Lookup(name), settings[name]
		if flag == nil || name == "config" {
			return fmt.Errorf("%s:%d: there is no setting %q; --help lists them", path, setting.Line, name)
		}
		values := []string{setting.Value}
		if setting.Kind != yaml.ScalarNode && setting.Decode(&values) != nil {
			return fmt.Errorf("%s:%d: %s should be a value or a list of values", path, setting.Line, name)
		}
		if flag.Changed {
			continue
		}
		if err := flags.Set(name, strings.Join(values, ",")); err != nil {
			return fmt.Errorf("%s:%d: %w", path, setting.Line, err)
		}
	}
	return nil
}
