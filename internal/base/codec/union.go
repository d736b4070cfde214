package codec

import (
	"reflect"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
)

// A Union codes an interface that holds a pointer to one of several types, as protobuf's oneof does.
type Union[T Value] struct {
	members []member[T]             // by number
	numbers map[reflect.Type]Number // by pointer type
}

type member[T Value] struct {
	example T
	make    func() T // nil if the number is unused
}

// A Maker is a member of a union that makes the values to be decoded itself, with memory for their parts. See Unmarshal.
type Maker interface{ Make() Value }

// NewUnion returns the union of the types of some examples. Their numbers follow the rules for those of fields.
func NewUnion[T Value](examples map[Number]T) *Union[T] {
	u := &Union[T]{numbers: make(map[reflect.Type]Number)}
	u.Add(examples)
	return u
}

// Add extends the union, before its first use, with types whose numbers it does not have yet.
func (u *Union[T]) Add(examples map[Number]T) {
	for number, example := range examples {
		if other := u.member(number); other.make != nil {
			invariant.Failf("%T and %T both have the number %d", other.example, example, number)
		}
		t := reflect.TypeOf(example)
		m := member[T]{example, func() T { return reflect.New(t.Elem()).Interface().(T) }}
		if maker, ok := any(example).(Maker); ok {
			m.make = func() T { return maker.Make().(T) }
		}
		u.members = append(u.members, make([]member[T], max(int(number)+1-len(u.members), 0))...)
		u.members[number], u.numbers[t] = m, number
	}
}

func (u *Union[T]) member(number Number) (m member[T]) {
	if int(number) < len(u.members) {
		m = u.members[number]
	}
	return m
}

// Code codes *v, which may be nil. It reports false, and leaves *v nil, if it meets a type of a later release.
func (u *Union[T]) Code(c *Coder, field Number, v *T) (known bool) {
	if !c.decoding {
		c.next(field)
		if any(*v) != nil {
			c.open(field)
			u.put(c, *v)
			c.close(field)
		}
		return true
	}
	if !c.enter(field) {
		return true
	}
	*v, known = u.take(c, *v)
	c.leave(field)
	return known
}

// List codes a list, none of whose elements is nil. Decoding leaves out those whose types are of a later release.
func (u *Union[T]) List(c *Coder, field Number, v *[]T) {
	if !c.decoding {
		c.next(field)
		if len(*v) > 0 {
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
	for !c.tag.ends() {
		var none T
		if element, known := u.take(c, none); known {
			*extend(v) = element
		}
	}
	c.leave(field)
}

// Peek returns the example of the type that a field of an encoded value holds, or nil, without decoding it.
func (u *Union[T]) Peek(data []byte, field Number) (example T) {
	if c := Peek(data); c.enter(field) {
		example = u.member(c.tag.field).example
	}
	return example
}

// Types returns the union's struct types, in order of number.
func (u *Union[T]) Types() (types []reflect.Type) {
	for _, m := range u.members {
		if m.make != nil {
			types = append(types, reflect.TypeOf(m.example).Elem())
		}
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

// take decodes a value. It does so into v, if that is not nil, which must then have the type that Peek gives.
func (u *Union[T]) take(c *Coder, v T) (_ T, known bool) {
	number := c.tag.field
	c.Require(number > 0 && !c.tag.ends() && c.enter(number))
	if c.failed {
		return v, false
	}
	m := u.member(number)
	known = m.make != nil
	if known {
		if any(v) == nil {
			v = m.make()
		}
		v.Code(c)
	}
	c.leave(number)
	return v, known
}
