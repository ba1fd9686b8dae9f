# What programs could not say

2027-01-04. Seven things that people tried to write, and could not, are now allowed.
Each is turned into something that the graph already had, so no plan, snapshot or protocol knows of it.
Three things stay impossible, and their messages give a way that works.

| what | how it is done | the other way, and why not |
|---|---|---|
| A program with no input | It gets an ordinary input, `count`, which `--count` or `feed` supplies. | A stage with no read at all. Positions, ends, the floor and back-pressure are all defined by input, so each would need a second rule. The price of ours is 8 stored bytes for each token. |
| A computed table | A list comprehension outside a function, or as a table's default, runs in the interpreter while the file is checked. | Running Python: nodes have none, and its `sin` differs between machines. The interpreter is the definition of the bits already. Every node checks every file, so the time is bounded. |
| Initial tokens that differ | A read keeps one element for each initial token. | Whole tokens, which would have to be sliced like tables. Nobody had asked. |
| A join length of zero | The read is dropped, with the stages that feed only it. | A port that pops nothing. The stream's rate would be zero, or its tokens would pile up for ever. |
| `bool` state | It is kept as a `u8`. | A new element type, in every file format. |
| A lone write by its name | `stage.y` is another name for `stage`. | |
| `atan`, `asin`, `acos`, `hypot` | Calls to `libm`. | |

The advice for a computed table used to lead in a circle: a comprehension was told to be a loop, a loop to be in a function, and a
function could not return an array. Each of those messages now shows a comprehension.

Still impossible: a split with a length of zero, a comprehension inside a function, and a function of a written file as the table of a
library stage. For the last, give an array from Python or a `.npy` file. For a complex stream `initial = [3, 5]` still means 3 + 5i; two real tokens
are `[[3, 0], [5, 0]]`.
