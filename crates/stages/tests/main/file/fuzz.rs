//! No file may make a check panic, hang or exhaust memory. Programs are mutated a word or a line at a time,
//! so that most get past the TOML parser.

use std::process::Command;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_graph::{Elem, Position, Program};

use crate::general;

const NUMBERS: &[&str] = &[
    "0",
    "1",
    "2",
    "3",
    "7",
    "-1",
    "0.5",
    "255",
    "65536",
    "1000003",
    "16777216",
    "1073741824",
    "1073741823",
    "4294967296",
    "9223372036854775807",
    "170141183460469231731687303715884105727",
    "-170141183460469231731687303715884105728",
    "1e308",
    "nan",
];
const ODDITIES: &[&str] = &[
    "",
    "[]",
    "{}",
    "[[]]",
    "true",
    "''",
    "é",
    "\u{0}",
    "\r",
    "\t",
    "2**126",
    "1/0",
    "1979-05-27",
    "(",
    "]",
    ".",
];

/// Runs `test` again in a process of its own, where too much memory or processor time is fatal.
fn confined(test: impl FnOnce()) {
    if std::env::var_os("CONFINED").is_some() {
        return test();
    }
    let name = std::thread::current().name().unwrap().to_owned();
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -v 2000000; ulimit -t 600; exec \"$0\" --exact \"$1\""]);
    let output =
        command.arg(std::env::current_exe().unwrap()).arg(name).env("CONFINED", "").output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains("1 passed"), "{}\n{said}", output.status);
}

/// Whether the text is a valid program.
fn survives(text: &str) -> bool {
    let outcome = std::panic::catch_unwind(|| {
        let graph =
            retune_stages::build(&super::program(text)).inspect_err(|error| drop(error.render())).ok()?;
        graph.carry(&graph.front(Position(graph.frame), &graph.open_ends()));
        Some(graph.to_string())
    });
    outcome.unwrap_or_else(|_| panic!("this program caused a panic:\n{text}")).is_some()
}

fn corpus() -> Vec<String> {
    let shipped: Vec<String> =
        super::shipped().iter().map(|path| std::fs::read_to_string(path).unwrap()).collect();
    let uncommented = |text: &String| {
        text.lines().map(|line| line.split('#').next().unwrap()).collect::<Vec<_>>().join("\n")
    };
    let stages = general::STAGES
        .iter()
        .flat_map(|stage| [Elem::Cf32, Elem::F64, Elem::I8].map(|elem| general::program(stage, elem)));
    let programs =
        stages.chain((0..60).map(retune_stages::random::program)).map(|program: Program| program.text);
    let mistakes = super::mistakes::cases().map(|(_, text)| text.into());
    programs.chain(mistakes).chain(shipped.iter().cycle().take(60).map(uncommented)).collect()
}

/// Words, and single characters between them.
fn pieces(text: &str) -> Vec<&str> {
    let is_word = |byte: &u8| byte.is_ascii_alphanumeric() || !byte.is_ascii() || *byte == b'_';
    let pieces = text.as_bytes().chunk_by(|a, b| is_word(a) && is_word(b));
    pieces.map(|piece| str::from_utf8(piece).unwrap()).collect()
}

/// Whether a word is of some sort.
type Sort<'a> = &'a dyn Fn(&str) -> bool;

fn mutate(text: &str, other: &str, rng: &mut ChaCha8Rng) -> String {
    let (kinds, types): (Vec<&str>, _) = (retune_stages::kinds().collect(), Elem::ALL.map(Elem::name));
    let (mut words, mut lines): (Vec<&str>, Vec<&str>) = (pieces(text), text.split('\n').collect());
    let is_number = |word: &str| word.starts_with(|c: char| c.is_ascii_digit());
    let is_name = |word: &str| word.starts_with(char::is_alphabetic);
    let names: Vec<&str> = words.iter().copied().filter(|word| is_name(word)).collect();
    let (replaceable, replacements): (Sort<'_>, &[&str]) = match rng.random_range(0..12) {
        0..6 => (&is_number, NUMBERS),
        6 => (&|word| kinds.contains(&word), &kinds),
        7 => (&|word| types.contains(&word), &types),
        8 => (&is_name, &names),
        9 => (&|_| true, ODDITIES),
        choice => {
            let (at, others): (_, Vec<&str>) =
                (rng.random_range(0..lines.len()), other.split('\n').collect());
            if choice == 10 {
                lines[at] = ""
            } else {
                lines.insert(at, others.choose(rng).unwrap())
            }
            return lines.join("\n");
        }
    };
    let places: Vec<usize> = (0..words.len()).filter(|&at| replaceable(words[at])).collect();
    if let Some(&at) = places.choose(rng) {
        words[at] = replacements.choose(rng).unwrap();
    }
    words.concat()
}

/// `FUZZ_CASES` asks for a longer search.
#[test]
fn mutated_programs_are_accepted_or_refused_but_do_no_harm() {
    confined(|| {
        let (corpus, cases) =
            (corpus(), std::env::var("FUZZ_CASES").map_or(40_000, |cases| cases.parse().unwrap()));
        let valid = (0..cases).filter(|&seed| {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let (text, other) = (corpus.choose(&mut rng).unwrap(), corpus.choose(&mut rng).unwrap());
            survives(
                &(0..rng.random_range(1..=4)).fold(text.clone(), |text, _| mutate(&text, other, &mut rng)),
            )
        });
        assert!(valid.count() as u64 > cases / 20, "too few reach the later checks");
    });
}

#[test]
fn programs_built_to_be_costly_do_no_harm() {
    confined(|| {
        let with = |parameters: &str, stages: &str| {
            format!("inputs.x = 'f32'\noutputs.y = 's0'\n[parameters]\n{parameters}\n[stages]\n{stages}")
        };
        let lines = |count: usize, line: &dyn Fn(usize) -> String| {
            (0..count).map(|at| line(at) + "\n").collect::<String>()
        };
        let scale = |by: &str| with("", &format!("s0 = {{ kind = 'scale', from = 'x', by = {by} }}"));
        for deep in ["[", "{a=", "'("].map(|open| open.repeat(100_000)) {
            assert!(!survives(&scale(&deep)));
        }
        assert!(!survives(&scale(&format!("'{}1'", "(-".repeat(100_000)))));
        assert!(!survives(&format!("{}b = 1", "a.".repeat(100_000))));
        assert!(survives(&scale(&format!("'{}1'", "1+".repeat(400_000)))));

        assert!(!survives(&scale(&format!("{}true", "\t".repeat(100_000)))));

        let squares = lines(1000, &|at| format!("p{} = 'p{at} * p{at}'", at + 1));
        assert!(!survives(&with(
            &format!("p0 = 2\n{squares}"),
            "s0 = { kind = 'scale', from = 'x', by = 'p1000' }"
        )));

        // A loop of a thousand stages, each written before the one that it reads, and each on many short loops.
        let backwards = lines(1000, &|at| {
            let short =
                lines(20, &|step| format!("{{ stream = 's{}', delay = 1 }},", at.saturating_sub(step)));
            format!("s{at} = {{ kind = 'add', from = ['s{}', {short}] }}", at + 1)
        });
        assert!(survives(&with(
            "",
            &format!("{backwards}s1000 = {{ kind = 'add', from = ['x', {{ stream = 's0', delay = 1 }}] }}")
        )));

        // A thousand stages that each take one long list.
        let firs = lines(1000, &|at| {
            format!("s{at} = {{ kind = 'fir', from = 's{}', taps = 400000, coefficients = 'long' }}", at + 1)
        });
        let stages = format!("{firs}s1000 = {{ kind = 'copy', from = 'x' }}");
        let long = format!("long = [{}]", "1,".repeat(400_000));
        assert!(!survives(&with(&long, &stages)));
        assert!(survives(&with("", &format!("{stages}\n[tables]\n{long}"))));

        // A loop whose period is about 2^58 firings.
        let (a, b) = (536_870_909, 536_870_879);
        let rates = [(a, b), (b - 2, a - 2), (a - 2, b - 2), (b, a)];
        let resamplers = lines(4, &|at| {
            format!(
                "s{} = {{ kind = 'resample', from = 's{at}', up = {}, down = {}, taps = 1 }}",
                at + 1,
                rates[at].0,
                rates[at].1
            )
        });
        survives(&with(
            "",
            &format!(
                "s0 = {{ kind = 'add', from = ['x', {{ stream = 's4', delay = '2**30' }}] }}\n{resamplers}"
            ),
        ));
    });
}
