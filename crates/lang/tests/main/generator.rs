//! Writes random stages that type-check, and that use every construct of the language.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const INTEGERS: &[&str] = &["i8", "i16", "i32", "i64", "u8", "u16", "u32", "u64"];
const FLOATS: &[&str] = &["f32", "f32", "f64"];
const COMPLEX: &[&str] = &["ci8", "ci16", "ci32", "cf32", "cf32", "cf64"];

const HELPERS: &str = "
STEPS = [3, -1, 4, 1, -5]

def early(a, b):
    if a < b:
        return b
    for i in range(3):
        if a == b:
            return a
        a -= 1
    return a + b

def pair(a, b):
    return b, a * b
";

struct Array {
    name: &'static str,
    ty: &'static str,
    dims: Vec<usize>,
    is_writable: bool,
}

pub struct Generator {
    pub rng: ChaCha8Rng,
    pub source: String,
    variables: Vec<(String, &'static str)>,
    counters: Vec<String>,
    arrays: Vec<Array>,
    loops: usize,
    /// The chance that something which could fault is left unguarded.
    daring: f64,
    /// Whether a store's index may depend on the data. Most stages have none, since it rules vectors out.
    scatters: bool,
    /// Whether loops are long and lanes stay together, so that the compiler can interchange them.
    pub has_long_loops: bool,
}

/// What a stage reads or writes.
#[derive(Clone)]
pub struct Port {
    pub ty: &'static str,
    /// With their lengths. Only `k` is not independent.
    pub axes: Vec<(&'static str, usize)>,
}

impl Port {
    fn written(&self) -> String {
        let axes: Vec<String> = self.axes.iter().map(|(name, len)| format!("\"{name}={len}\"")).collect();
        if axes.is_empty() { self.ty.into() } else { format!("{}[{}]", self.ty, axes.join(", ")) }
    }

    fn array(&self, name: &'static str, time: Option<usize>, is_writable: bool) -> Array {
        let seen = self.axes.iter().filter(|axis| axis.0 == "k").map(|axis| axis.1);
        Array { name, ty: self.ty, dims: time.into_iter().chain(seen).collect(), is_writable }
    }
}

impl Generator {
    pub fn new(seed: u64) -> Generator {
        let (rng, daring) =
            (ChaCha8Rng::seed_from_u64(seed), if seed.is_multiple_of(4) { 0.15 } else { 0.0 });
        Generator {
            rng,
            source: HELPERS.into(),
            variables: vec![],
            counters: vec![],
            arrays: vec![],
            loops: 0,
            daring,
            has_long_loops: false,
            scatters: seed.is_multiple_of(5),
        }
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("some choices")
    }

    fn real_type(&mut self) -> &'static str {
        let kind = self.pick(&[INTEGERS, FLOATS]);
        self.pick(kind)
    }

    fn any_type(&mut self) -> &'static str {
        if self.rng.random_bool(0.3) { self.pick(COMPLEX) } else { self.real_type() }
    }

    /// A port with these independent axes, and perhaps one more anywhere among them.
    pub fn port(&mut self, lanes: &[(&'static str, usize)], k: usize) -> Port {
        let mut axes = lanes.to_vec();
        if self.rng.random_bool(0.3) {
            axes.insert(self.rng.random_range(0..=lanes.len()), ("k", k));
        }
        Port { ty: self.any_type(), axes }
    }

    /// `rates` are pop, peek and push. The stage has a table `t`.
    pub fn stage(
        &mut self,
        name: &str,
        [x, y]: [&Port; 2],
        [pop, peek, push]: [usize; 3],
        k: usize,
        has_state: bool,
    ) {
        let lanes: Vec<_> = y.axes.iter().copied().filter(|axis| axis.0 != "k").collect();
        let some_lanes: Vec<_> = lanes.iter().copied().filter(|_| self.rng.random()).collect();
        let table = self.port(&some_lanes, k);
        let independent: Vec<String> = lanes.iter().map(|axis| format!("\"{}\"", axis.0)).collect();
        let budget = if self.daring > 0.0 { 6000 } else { 1 << 24 };
        self.source += &format!("\n@stage(independent=[{}], budget={budget})\n", independent.join(", "));
        self.source += &format!("def {name}(x: Read({}, pop={pop}, peek={peek}), ", x.written());
        self.source += &format!("y: Write({}, push={push}), t: Table({})", y.written(), table.written());
        self.arrays = vec![
            x.array("x", Some(peek), false),
            y.array("y", Some(push), true),
            table.array("t", None, false),
        ];
        for name in ["s", "u"].into_iter().filter(|_| has_state) {
            let state = self.port(&lanes, k);
            self.source += &format!(", {name}: State({})", state.written());
            self.arrays.push(state.array(name, None, true));
        }
        self.source += "):\n";
        self.variables.clear();
        let (ty, dims) = (self.any_type(), vec![self.rng.random_range(1..4), 2]);
        self.line(1, &format!("local = zeros(({}, 2), {ty})", dims[0]));
        self.arrays.extend((!self.has_long_loops).then_some(Array {
            name: "local",
            ty,
            dims,
            is_writable: true,
        }));
        for number in 0..3 {
            let ty = self.any_type();
            let value = self.expression(ty, 2);
            self.line(1, &format!("v{number} = {value}"));
            self.variables.push((format!("v{number}"), ty));
        }
        self.block(1, 4);
        let (target, all) = (self.element(1, self.scatters), self.variables.clone());
        let sum: Vec<String> = all.iter().map(|(name, ty)| self.cast(name.clone(), ty, y.ty)).collect();
        self.line(1, &format!("{target} += {}", sum.join(" + ")));
    }

    fn line(&mut self, indent: usize, text: &str) {
        self.source += &format!("{}{text}\n", "    ".repeat(indent));
    }

    fn dares(&mut self) -> bool {
        self.rng.random_bool(self.daring)
    }

    fn block(&mut self, indent: usize, most: usize) {
        (0..self.rng.random_range(1..=most)).for_each(|_| self.statement(indent));
    }

    fn statement(&mut self, indent: usize) {
        match self.rng.random_range(0..if indent < 4 { 11 } else { 6 }) {
            0..=2 => {
                let (name, ty) = self.variables.choose(&mut self.rng).expect("variables").clone();
                let (symbol, value) = (self.pick(&["=", "+=", "-="]), self.expression(ty, 3));
                self.line(indent, &format!("{name} {symbol} {value}"));
            }
            3 | 4 => {
                let writable: Vec<usize> =
                    (0..self.arrays.len()).filter(|&at| self.arrays[at].is_writable).collect();
                let array = self.pick(&writable);
                let (target, value) =
                    (self.element(array, self.scatters), self.expression(self.arrays[array].ty, 2));
                let symbol = self.pick(&["=", "+="]);
                self.line(indent, &format!("{target} {symbol} {value}"));
            }
            5 if self.has_long_loops && self.loops == 0 => self.any_loop(indent, false),
            5 if self.has_long_loops => self.line(indent, "pass"),
            5 => {
                let ways: &[&str] = if self.loops > 0 {
                    &["break", "continue", "break", "return"]
                } else {
                    &["return", "pass"]
                };
                let (test, way) = (self.truth(2), self.pick(ways));
                let line =
                    if self.dares() { format!("assert {test}, 'no'") } else { format!("if {test}: {way}") };
                self.line(indent, &line);
            }
            6 | 7 => {
                for word in &["if", "elif", "else"][..self.rng.random_range(1..=3)] {
                    let test = if *word == "else" { String::new() } else { self.truth(2) };
                    self.line(indent, &format!("{word} {test}:"));
                    self.block(indent + 1, 2);
                }
            }
            kind => self.any_loop(indent, kind == 8),
        }
    }

    fn any_loop(&mut self, indent: usize, is_while: bool) {
        let (counter, bound) = (format!("i{indent}"), self.expression("i32", 1));
        if self.has_long_loops && self.loops == 0 {
            self.line(indent, &format!("for {counter} in range(16):"));
        } else if is_while {
            let (test, limit) = (self.truth(1), if self.dares() { 1 << 30 } else { 4 });
            self.line(indent, &format!("{counter} = 0"));
            self.line(indent, &format!("while {test} and {counter} < {limit}:"));
            self.line(indent + 1, &format!("{counter} += 1"));
        } else {
            let ranges =
                ["3".into(), "5, 0, -2".into(), format!("{bound} % 4"), format!("{bound} % 3, 5, 2")];
            let range = ranges.choose(&mut self.rng).expect("ranges");
            self.line(indent, &format!("for {counter} in range({range}):"));
        }
        self.counters.push(counter);
        self.loops += 1;
        self.block(indent + 1, 3);
        self.loops -= 1;
        self.counters.pop();
    }

    fn element(&mut self, array: usize, by_data: bool) -> String {
        let indices =
            self.arrays[array].dims.clone().into_iter().map(|len| match self.rng.random_range(0..6) {
                0 if by_data && !self.has_long_loops => {
                    let ty = self.pick(INTEGERS);
                    format!("{} % {}", self.leaf(ty, false), len + usize::from(self.dares()))
                }
                1 | 2 if !self.counters.is_empty() => {
                    format!("{} % {len}", self.counters.choose(&mut self.rng).unwrap())
                }
                _ => self.rng.random_range(-1..len as i64).to_string(),
            });
        let indices: Vec<String> = indices.collect();
        let name = self.arrays[array].name;
        if indices.is_empty() { name.into() } else { format!("{name}[{}]", indices.join(", ")) }
    }

    fn cast(&mut self, text: String, from: &str, to: &str) -> String {
        match (from.starts_with('c'), to.starts_with('c')) {
            _ if from == to => text,
            (true, false) => format!("{to}(({text}).{})", self.pick(&["real", "imag"])),
            _ => format!("{to}({text})"),
        }
    }

    fn leaf(&mut self, ty: &'static str, may_index: bool) -> String {
        let (text, from) = match self.rng.random_range(0..10) {
            0..=4 if may_index => {
                let array = self.rng.random_range(0..self.arrays.len() + 2).saturating_sub(2);
                (self.element(array, true), self.arrays[array].ty)
            }
            0..=6 if !self.variables.is_empty() => self.variables.choose(&mut self.rng).unwrap().clone(),
            7 => (self.counters.choose(&mut self.rng).map_or("firing()", String::as_str).into(), "i64"),
            8 => ("STEPS[firing() % 5]".into(), "i64"),
            _ => {
                let literals = [
                    "0", "1", "-1", "2", "7", "-128", "0.5", "-0.0", "1e30", "nan", "-inf", "2**31", "2**63",
                ];
                (self.pick(&literals).into(), "literal")
            }
        };
        self.cast(text, from, ty)
    }

    fn truth(&mut self, depth: usize) -> String {
        let ty = self.real_type();
        let (a, b) = (self.expression(ty, depth - 1), self.leaf(ty, true));
        match self.rng.random_range(0..8) {
            0 | 1 if depth > 1 => {
                format!("({} {} {})", self.truth(1), self.pick(&["and", "or", "^", "=="]), self.truth(1))
            }
            2 => format!("(not {}({a}))", self.pick(&["isnan", "isfinite", "bool"])),
            3 => format!("(0 <= {a} < {b})"),
            _ => format!("({a} {} {b})", self.pick(&["<", "<=", ">", ">=", "==", "!="])),
        }
    }

    fn expression(&mut self, ty: &'static str, depth: usize) -> String {
        if depth == 0 || self.rng.random_bool(0.15) {
            return self.leaf(ty, true);
        }
        let (a, b) = (self.expression(ty, depth - 1), self.expression(ty, depth - 1));
        match (self.rng.random_range(0..12), ty) {
            (0..=2, _) => format!("({a} {} {b})", self.pick(&["+", "-", "*"])),
            (3, _) => format!("({a} if {} else -{b})", self.truth(1)),
            (4, _) => {
                let from = self.any_type();
                let other = self.expression(from, depth - 1);
                self.cast(other, from, ty)
            }
            (5, _) => {
                format!("pair({a}, {b} ** {})[{}]", self.rng.random_range(1..4), self.rng.random_range(0..2))
            }
            (_, "ci8" | "ci16" | "ci32") => format!("(conj({a}) * {b})"),
            (6..=8, "cf32" | "cf64") => format!("({a} / {b})"),
            (_, "cf32" | "cf64") => format!("{ty}({}({a}))", self.pick(&["exp", "abs", "angle", "round"])),
            (6, _) => format!("{}({a}, abs({b}))", self.pick(&["min", "max", "early", "early"])),
            (7, "f32" | "f64") => format!("{}({a}, {b})", self.pick(&["atan2", "pow"])),
            (8, "f32" | "f64") => format!("({a} {} {b})", self.pick(&["/", "/", "//", "%"])),
            (_, "f32" | "f64") => {
                let names = [
                    "sqrt", "exp", "log", "log2", "log10", "sin", "cos", "tan", "tanh", "round", "floor",
                    "ceil", "trunc",
                ];
                format!("{}({a})", self.pick(&names))
            }
            (7 | 8, _) if self.dares() => format!("({a} {} {b})", self.pick(&["//", "%"])),
            (7, _) => format!("({a} {} ({b} | 1))", self.pick(&["//", "%"])),
            (8, _) => format!("({a} {} {})", self.pick(&["//", "%", ">>", "<<"]), self.pick(&[1, 3, 4, 7])),
            _ => format!("({a} {} ~{b})", self.pick(&["&", "|", "^", "<<", ">>"])),
        }
    }
}
