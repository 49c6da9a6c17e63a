/* Shared by all models. */

/* A variant sets REMOVED_RULE to one of its model's rules, and must then violate a property. */
#ifndef REMOVED_RULE
#define REMOVED_RULE 0
#endif
#define APPLIES(rule) (REMOVED_RULE != rule)

/* The property is a hidden variable, so that Spin reports its name and not the condition. */
#define CHECK(property, condition) property = (condition); assert(property)

#define IMPLIES(premise, conclusion) (!(premise) || (conclusion))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Sets of small integers are bit masks. */
#define SET_OF(element) (1 << (element))
#define CONTAINS(set, element) (((set) >> (element)) & 1)
