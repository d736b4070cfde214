/*
 * What every model shares: safety rules that can be taken out, and small sets.
 *
 * A model declares its rules as an mtype and asks keeps(rule) wherever it relies on one.
 * `spin -DWITHOUT=rule` takes that one out.
 */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define keeps(rule) (WITHOUT != rule)

#define implies(a, b) (!(a) || (b))
#define max(a, b)     ((a) > (b) -> (a) : (b))

/* A set of numbers below 8 is a byte. */
#define only(x)     (1 << (x))
#define has(set, x) (((set) >> (x)) & 1)

/* Sets of nodes hold at most four. */
#define count(nodes)        (has(nodes, 0) + has(nodes, 1) + has(nodes, 2) + has(nodes, 3))
#define majority(some, all) (2 * count((some) & (all)) > count(all))
#define half(some, all)     (2 * count((some) & (all)) >= count(all))
#define nodes_that(test)    (test(0) | test(1) << 1 | test(2) << 2 | test(3) << 3)
