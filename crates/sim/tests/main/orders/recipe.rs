//! Small programs whose outputs show which samples and which gains they were made of.

use std::fmt::Write;

pub const FRAME: u64 = 16;
/// The input `flags` has a token for so many positions.
pub const FLAG_STRETCH: u64 = 4;
const TOKEN: &str = "i32[lane=1]";

/// The last stages before an output.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Tail {
    #[default]
    Copy,
    /// Each token is the sum of the next so many.
    Filter(u64),
    /// One token for the sum of so many.
    Sum(u64),
    /// The first of every so many tokens, as often. One firing writes them all.
    Hold(u64),
    /// So many tokens of 3 come first.
    Delay(u64),
    /// A token of 3, and then the first of every so many.
    Rare(u64),
    /// The running total, which is state.
    Total,
    /// Each token plus that of `flags` for its stretch.
    Flagged,
}

/// It reads `x`, multiplies that by its table `gains` to give `y`, and has the output `out`.
#[derive(Clone, Debug, Default)]
pub struct Recipe {
    /// The contents that the program lists. `None` if it has no table.
    pub gains: Option<i32>,
    pub tail: Tail,
    /// Of a second output, `monitor`, which is made straight from `x`.
    pub monitor: Option<Tail>,
    /// `y` fails in this firing.
    pub fails_at: Option<u64>,
    /// Whether it also reads the input `flags`, and gives that as the output `seen` if `out` does not use it.
    pub has_flags: bool,
}

impl Recipe {
    pub fn with_gains() -> Recipe {
        Recipe { gains: Some(1), ..Recipe::default() }
    }

    pub fn of(tail: Tail) -> Recipe {
        Recipe { tail, has_flags: tail == Tail::Flagged, ..Recipe::default() }
    }

    fn shows_flags(&self) -> bool {
        self.has_flags && self.tail != Tail::Flagged
    }

    pub fn outputs(&self) -> Vec<&'static str> {
        let others = self.monitor.map(|_| "monitor").into_iter().chain(self.shows_flags().then_some("seen"));
        Vec::from_iter(["out"].into_iter().chain(others))
    }

    pub fn text(&self) -> String {
        let mut text = format!("frame = {FRAME}\ninputs.x = {{ token = '{TOKEN}' }}\n");
        let mut line = |line: String| writeln!(text, "{line}").expect("a string has room");
        let checked = self.fails_at.map_or("x".into(), |firing| format!("fails_at_{firing}"));
        if self.fails_at.is_some() {
            line(stage(&checked, "'x'", "kind = 'copy'"));
        }
        let kind =
            self.gains.map_or("kind = 'copy'", |_| "kind = 'gain', gains = 'gains', overflow = 'wrap'");
        line(stage("y", &format!("'{checked}'"), kind));
        self.gains.iter().for_each(|gains| line(format!("tables.gains = {gains}")));
        line(self.tail.text("out", "y"));
        self.monitor.iter().for_each(|tail| line(tail.text("monitor", "x")));
        if self.has_flags {
            line(format!("inputs.flags = {{ token = '{TOKEN}', every = {FLAG_STRETCH} }}"));
        }
        if self.shows_flags() {
            line(Tail::Copy.text("seen", "flags"));
        }
        text
    }
}

fn stage(name: &str, from: &str, arguments: &str) -> String {
    format!("stages.{name} = {{ from = {from}, {arguments} }}\n")
}

impl Tail {
    fn text(self, output: &str, from: &str) -> String {
        const WRAP: &str = "overflow = 'wrap'";
        let (first, last) = (format!("{output}_first"), format!("{output}_last"));
        let one = |arguments: &str| stage(&last, &format!("'{from}'"), arguments);
        let two = |before: &str, after: &str| {
            stage(&first, &format!("'{from}'"), before) + &stage(&last, &format!("'{first}'"), after)
        };
        let stages = match self {
            Tail::Copy => one("kind = 'copy'"),
            Tail::Filter(taps) => two(
                &format!("kind = 'stack', axis = 'tap={taps}', step = 1"),
                &format!("kind = 'sum', axis = 'tap', {WRAP}"),
            ),
            Tail::Sum(over) => one(&format!("kind = 'sum', over = {over}, {WRAP}")),
            Tail::Hold(count) => {
                two(&format!("kind = 'decimate', by = {count}"), &format!("kind = 'repeat', times = {count}"))
            }
            Tail::Delay(delay) => stage(
                &last,
                &format!("{{ stream = '{from}', delay = {delay}, initial = 3 }}"),
                "kind = 'copy'",
            ),
            Tail::Rare(by) => {
                let from = format!("{{ stream = '{from}', delay = {by}, initial = 3 }}");
                stage(&last, &from, &format!("kind = 'decimate', by = {by}"))
            }
            Tail::Total => one(&format!("kind = 'accumulate', {WRAP}")),
            Tail::Flagged => {
                stage(&first, "'flags'", &format!("kind = 'repeat', times = {FLAG_STRETCH}"))
                    + &stage(&last, &format!("['{from}', '{first}']"), &format!("kind = 'add', {WRAP}"))
            }
        };
        format!("{stages}outputs.{output} = '{last}'")
    }
}

/// Token `index` of either input.
pub fn sample(index: u64) -> i32 {
    index as i32 + 1
}
