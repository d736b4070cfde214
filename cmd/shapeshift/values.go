package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/pflag"
)

// A typedValue is a flag's value that is read as people type it and tools generate it, or refused with the cause. The
// rules are the same on the command line, in the environment and in a file.
type typedValue struct{ pflag.Value }

func readAsTyped(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		flag.Value = typedValue{flag.Value}
		if flag.DefValue == "[]" { // or --help would show it
			flag.DefValue = ""
		}
	})
}

var (
	// placeholder matches what a template leaves where it has no value, or has not been expanded.
	placeholder = regexp.MustCompile(`^(~|null|Null|NULL|nil|None|undefined|<.*>)$|<no value>|<nil>|\$[{(A-Za-z_]|\{\{|%!`)
	// grouped matches 1.024, which is a thousand times more in some countries than in others.
	grouped = regexp.MustCompile(`^\d{1,3}\.\d{3}$`)
)

func (v typedValue) Set(text string) (err error) {
	if v.Type() != "stringSlice" {
		if text, err = canonical(v.Type(), strings.TrimSpace(text)); err != nil {
			return err
		}
		return v.Value.Set(text)
	}
	items := strings.FieldsFunc(text, func(r rune) bool { return r == ',' || r == ';' || unicode.IsSpace(r) })
	for _, item := range items {
		if err := checkText(item); err != nil {
			return err
		}
	}
	return v.Value.Set(strings.Join(items, ","))
}

// checkText refuses what nobody means as a value.
func checkText(text string) error {
	switch {
	case placeholder.MatchString(text):
		return errors.New("it looks like a template's placeholder; give the value, or leave the setting out")
	case strings.Trim(text, "\"'`“”‘’") != text:
		return errors.New("its quotation marks would be part of it; remove them")
	case !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }):
		return errors.New("it has a character that cannot be seen; type it again")
	case strings.HasPrefix(text, "--"):
		return errors.New("it looks like the next flag; give a value first")
	case strings.Contains(text, " #"):
		return errors.New("its comment would be part of it; put that on a line of its own")
	}
	return nil
}

// canonical returns a value as pflag parses that type.
func canonical(kind, text string) (string, error) {
	if err := checkText(text); err != nil {
		return "", err
	}
	switch kind {
	case "bool":
		switch strings.ToLower(text) {
		case "true", "t", "yes", "y", "on", "1":
			return "true", nil
		case "false", "f", "no", "n", "off", "0":
			return "false", nil
		}
		return "", errors.New("give true or false")
	case "int":
		// As a float, since Helm writes 2097152 as 2.097152e+06, and 0512 is not meant to be octal.
		n, err := strconv.ParseFloat(text, 64)
		if whole, inBase := strconv.ParseInt(text, 0, 64); err != nil && inBase == nil {
			n, err = float64(whole), nil
		}
		if err != nil || n != math.Trunc(n) || math.Abs(n) > 1<<53 || grouped.MatchString(text) {
			return "", errors.New("give a whole number, with no unit or separator")
		}
		return strconv.FormatInt(int64(n), 10), nil
	case "duration":
		if _, err := time.ParseDuration(text); err != nil {
			return "", errors.New("give a number and the unit s, m or h, as in 90s or 24h, or ms, as in 5ms")
		}
	case "string":
		if strings.HasPrefix(text, "~/") {
			home, err := os.UserHomeDir()
			if err != nil {
				return "", fmt.Errorf("%w; give the whole path", err)
			}
			return home + text[1:], nil
		} else if strings.HasPrefix(text, "~") {
			return "", errors.New("only ~/ is expanded; give the whole path")
		}
	}
	return text, nil
}

// clockErrorValue is --clock-error: a duration, or auto.
type clockErrorValue struct {
	bound *time.Duration
	auto  *bool
}

func (v clockErrorValue) Type() string { return "duration|auto" }

func (v clockErrorValue) String() string {
	switch {
	case *v.auto:
		return "auto"
	case *v.bound == 0:
		return "0"
	}
	return v.bound.String()
}

func (v clockErrorValue) Set(text string) error {
	if strings.EqualFold(text, "auto") {
		*v.bound, *v.auto = 0, true
		return nil
	}
	bound, err := time.ParseDuration(text)
	if err != nil {
		return errors.New("give auto, or a number and the unit, as in 5ms")
	}
	*v.bound, *v.auto = bound, false
	return nil
}
