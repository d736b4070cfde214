// Package field reads YAML that people write. Each error is one line, and names the field at fault.
package field

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// fieldError is a mistake in a file, and the path of the field that holds it.
type fieldError struct {
	path    string
	problem string
}

func (e *fieldError) Error() string { return e.path + ": " + e.problem }

// Invalid returns the error of a field.
func Invalid(path, format string, args ...any) error {
	return &fieldError{path, fmt.Sprintf(format, args...)}
}

// Within puts parent in front of the error's path.
func Within(parent string, err error) error {
	if inner, ok := errors.AsType[*fieldError](err); ok {
		return &fieldError{parent + "." + inner.path, inner.problem}
	}
	return &fieldError{parent, err.Error()}
}

// Targets maps the keys of a YAML mapping to the variables that receive their values.
type Targets map[string]any

// Decode reads a mapping field by field, because the YAML library's errors give lines but no names.
func Decode(node *yaml.Node, into Targets, required ...string) error {
	known := strings.Join(slices.Sorted(maps.Keys(into)), ", ")
	var given map[string]yaml.Node
	if err := node.Decode(&given); err != nil {
		return fmt.Errorf("want a YAML map of %s (%s)", known, oneLine(err))
	}
	for _, name := range slices.Sorted(maps.Keys(given)) {
		target, ok := into[name]
		if !ok {
			return Invalid(name, "no such field; the fields are %s", known)
		}
		value := given[name]
		if err := value.Decode(target); err != nil {
			return Invalid(name, "%s", oneLine(err))
		}
	}
	for _, name := range required {
		if _, ok := given[name]; !ok {
			return Invalid(name, "this field is required")
		}
	}
	return nil
}

func oneLine(err error) string {
	if typed, ok := errors.AsType[*yaml.TypeError](err); ok {
		return strings.Join(typed.Errors, "; ")
	}
	return err.Error()
}
