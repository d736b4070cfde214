package codec

import (
	"maps"
	"reflect"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
)

// A Union codes an interface that holds a pointer to one of several types, as protobuf's oneof does.
type Union[T Value] struct {
	types   map[Number]reflect.Type
	numbers map[reflect.Type]Number // by pointer type
}

// NewUnion returns the union of the types of some examples. Their numbers follow the rules for those of fields.
func NewUnion[T Value](examples map[Number]T) *Union[T] {
	u := &Union[T]{types: make(map[Number]reflect.Type), numbers: make(map[reflect.Type]Number)}
	u.Add(examples)
	return u
}

// Add extends the union, before its first use, with types whose numbers it does not have yet.
func (u *Union[T]) Add(examples map[Number]T) {
	for number, example := range examples {
		t := reflect.TypeOf(example)
		if other, taken := u.types[number]; taken {
			invariant.Failf("%v and %v both have the number %d", other, t.Elem(), number)
		}
		u.types[number], u.numbers[t] = t.Elem(), number
	}
}

// Code codes *v, which may be nil. It reports false, and leaves *v nil, if it meets a type of a later release.
func (u *Union[T]) Code(c *Coder, field Number, v *T) (known bool) {
	if !c.decoding {
		if c.next(field); any(*v) != nil {
			c.open(field)
			u.put(c, *v)
			c.close(field)
		}
		return true
	}
	if !c.enter(field) {
		return true
	}
	*v, known = u.take(c)
	c.leave(field)
	return known
}

// List codes a list, none of whose elements is nil. Decoding leaves out those whose types are of a later release.
func (u *Union[T]) List(c *Coder, field Number, v *[]T) {
	if !c.decoding {
		if c.next(field); len(*v) > 0 {
			c.open(field)
			for _, element := range *v {
				u.put(c, element)
			}
			c.close(field)
		}
		return
	}
	if !c.enter(field) {
		return
	}
	for _, kind, _ := c.peek(); kind != protowire.EndGroupType; _, kind, _ = c.peek() {
		if element, known := u.take(c); known {
			*extend(v) = element
		}
	}
	c.leave(field)
}

// Holds reports whether a field of an encoded value holds the same type as example, without decoding it.
func (u *Union[T]) Holds(data []byte, field Number, example T) bool {
	c := Coder{buf: data, decoding: true}
	if !c.enter(field) {
		return false
	}
	number, _, _ := c.peek()
	return number == u.numbers[reflect.TypeOf(example)]
}

// Types returns the union's struct types, in order of number.
func (u *Union[T]) Types() (types []reflect.Type) {
	for _, number := range slices.Sorted(maps.Keys(u.types)) {
		types = append(types, u.types[number])
	}
	return types
}

func (u *Union[T]) put(c *Coder, v T) {
	number, known := u.numbers[reflect.TypeOf(v)]
	if !known {
		invariant.Failf("%T is not in its union", v)
	}
	c.open(number)
	v.Code(c)
	c.close(number)
}

func (u *Union[T]) take(c *Coder) (v T, known bool) {
	number, _, _ := c.peek()
	if c.Require(number > 0 && c.enter(number)); c.failed {
		return v, false
	}
	t, known := u.types[number]
	if known {
		v = reflect.New(t).Interface().(T)
		v.Code(c)
	}
	c.leave(number)
	return v, known
}
