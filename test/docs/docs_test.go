// Package docs_test holds the manual to what it refers to: files, headings, tests and alerts.
package docs_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

var (
	repository = os.DirFS("../..")

	code        = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^):\s]+)\)`) // a relative one, which has no colon
	heading     = regexp.MustCompile(`(?m)^#+ `)
	punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
	testName    = regexp.MustCompile(`\bTest[A-Z]\w+`)
	mark        = regexp.MustCompile(`\.(Fails|MayFail\w*)\(t, `) // of package knownbug or labtest
)

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// files lists the repository's files whose names end in suffix.
func files(t *testing.T, suffix string) (names []string) {
	t.Helper()
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
			return err
		case entry.IsDir() && (strings.HasPrefix(entry.Name(), ".") || entry.Name() == "node_modules"):
			return fs.SkipDir
		case strings.HasSuffix(name, suffix):
			names = append(names, name)
		}
		return nil
	})
	if err != nil || len(names) == 0 {
		t.Fatalf("found %d files ending in %s: %v", len(names), suffix, err)
	}
	return names
}

// sections maps the anchor of each of a page's headings, as GitHub spells it, to the text below that heading.
func sections(page string) map[string]string {
	found := map[string]string{}
	for _, section := range heading.Split(page, -1)[1:] {
		title, body, _ := strings.Cut(section, "\n")
		found[strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title), ""), " ", "-")] = body
	}
	return found
}

func TestEveryLinkLeadsToItsFileAndHeading(t *testing.T) {
	t.Parallel()
	for _, page := range files(t, ".md") {
		for _, found := range link.FindAllStringSubmatch(code.ReplaceAllString(read(t, page), ""), -1) {
			file, anchor, _ := strings.Cut(found[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s: %v", page, found[1], err)
			} else if anchor != "" {
				if _, ok := sections(read(t, target))[anchor]; !ok {
					t.Errorf("%s links to %s: there is no such heading", page, found[1])
				}
			}
		}
	}
}

func TestTheKnownIssuesNameExactlyTheMarkedTests(t *testing.T) {
	t.Parallel()
	var marked, named []string
	for _, file := range files(t, "_test.go") {
		for _, function := range strings.Split(read(t, file), "\nfunc ")[1:] {
			if name, _, _ := strings.Cut(function, "("); mark.MatchString(function) {
				marked = append(marked, name)
			}
		}
	}
	_, issues, _ := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	issues += read(t, "docs/limits.md")
	for _, issue := range strings.Split(issues, "\n- ")[1:] {
		names := testName.FindAllString(issue, -1)
		if named = append(named, names...); len(names) == 0 && !strings.Contains(issue, "; no test.") {
			t.Errorf("this issue names no test, and does not end with \"; no test.\": %.80s", issue)
		}
	}
	for _, name := range marked {
		if !slices.Contains(named, name) {
			t.Errorf("%s is marked, and no known issue or limit names it", name)
		}
	}
	for _, name := range named {
		if !slices.Contains(marked, name) {
			t.Errorf("a known issue or limit names %s, which is not a marked test", name)
		}
	}
}

func TestEveryAlertLinksToItsEntryInTheRunbook(t *testing.T) {
	t.Parallel()
	var file struct {
		Groups []struct {
			Rules []struct {
				Alert       string
				Annotations map[string]string
			}
		}
	}
	if err := yaml.Unmarshal([]byte(read(t, "deploy/alerts.yaml")), &file); err != nil || len(file.Groups) == 0 {
		t.Fatalf("found %d groups of alerts: %v", len(file.Groups), err)
	}
	entries := sections(read(t, "docs/failures.md"))
	for _, group := range file.Groups {
		for _, rule := range group.Rules {
			url := rule.Annotations["runbook_url"]
			_, anchor, _ := strings.Cut(url, "/docs/failures.md#")
			if !strings.Contains(entries[anchor], "`"+rule.Alert+"`") {
				t.Errorf("%s links to %q, which is not an entry that names it", rule.Alert, url)
			}
		}
	}
}
