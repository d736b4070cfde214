// Package yamlfile parses a YAML file that a person has written.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"go.yaml.in/yaml/v3"
)

// Parse returns the one document that is not blank, or the zero Node. yaml.Unmarshal would silently drop a second.
func Parse(text []byte) (found yaml.Node, err error) {
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case err == io.EOF:
			return found, nil
		case err != nil:
			return found, fmt.Errorf("%w; common causes are a tab, a no-break space or a ``` line", err)
		case document.Content[0].ShortTag() == "!!null":
		case !found.IsZero():
			return found, errors.New("it has several documents; remove the --- between them")
		default:
			found = document
		}
	}
}
