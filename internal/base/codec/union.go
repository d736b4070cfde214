package codec

import "reflect"

// A Union codes an interface that holds a pointer to one of a fixed list of types, or nil.
type Union[T Value] struct {
	types []reflect.Type
	tags  map[reflect.Type]uint8 // by pointer type; one more than its position, so that zero is nil
}

// NewUnion returns the union of the given struct types. Their order is part of the format.
func NewUnion[T Value](types ...reflect.Type) *Union[T] {
	u := &Union[T]{types: types, tags: make(map[reflect.Type]uint8, len(types))}
	for i, t := range types {
		u.tags[reflect.PointerTo(t)] = uint8(i + 1)
	}
	return u
}

// Tag returns the number that the coding of v starts with.
func (u *Union[T]) Tag(v T) uint8 { return u.tags[reflect.TypeOf(v)] }

// Code codes *v.
func (u *Union[T]) Code(c *Coder, v *T) {
	tag, known := u.tags[reflect.TypeOf(*v)]
	if !known && any(*v) != nil {
		panic("codec: " + reflect.TypeOf(*v).String() + " is not in its union")
	}
	Uint(c, &tag)
	c.Require(int(tag) <= len(u.types))
	if tag == 0 || c.failed {
		return
	}
	if c.decoding {
		*v = reflect.New(u.types[tag-1]).Interface().(T)
	}
	(*v).Code(c)
}

// Required codes a pointer that is never nil.
func Required[T any, P pointerTo[T]](c *Coder, v **T) {
	if c.decoding {
		*v = new(T)
	}
	P(*v).Code(c)
}
