/* Sets of up to four nodes are bit masks. The founder of a set is its lowest node. */

#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) >> (node)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define FOUNDER(members) ((members) & (0 - (members)))
#define IS_MAJORITY(set, members) \
  (2 * COUNT((set) & (members)) + (((set) & FOUNDER(members)) != 0) > COUNT(members))
