//! Draws stages whose firings reach over dozens of frames, to follow those of a [`super::sketch::Sketch`].

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_graph::{Graph, Stream};

use super::{LONG_MEMORY_SEEDS, VERY_LONG_SEEDS};

/// The TOML of a few such stages, each of which reads a stream of `graph`, and that of their outputs.
pub(super) fn draw(seed: u64, graph: &Graph) -> (String, String) {
    let rng = &mut ChaCha8Rng::seed_from_u64(!seed);
    let written = graph.stages.iter().flat_map(|stage| &stage.writes).map(|write| write.stream);
    let streams: Vec<_> = written.chain(graph.inputs.iter().map(|input| input.stream)).collect();
    let (mut stages, mut outputs) = (String::new(), String::new());
    for index in 0..rng.random_range(1..=3) {
        let (name, stream) = (format!("long{index}"), &graph[*streams.choose(rng).expect("a stream")]);
        let frames = match seed {
            ..VERY_LONG_SEEDS => 17..40,
            VERY_LONG_SEEDS..LONG_MEMORY_SEEDS => 500..700,
            _ => 40..120,
        };
        let positions = rng.random_range(frames.start * graph.frame..frames.end * graph.frame);
        let tokens = (positions * stream.rate.count).div_ceil(stream.rate.per);
        stages += &match rng.random_ratio(1, 3) && seed < VERY_LONG_SEEDS {
            _ if seed >= LONG_MEMORY_SEEDS && rng.random_ratio(2, 3) => echo(&name, stream, tokens, rng),
            _ if seed >= LONG_MEMORY_SEEDS => gathering(&name, stream, tokens, rng),
            true => gathering(&name, stream, tokens, rng),
            false => fold(&name, stream, tokens, rng),
        };
        outputs += &format!("{name} = \"{name}\"\n");
        if rng.random_ratio(1, 4) {
            stages += &format!("\n[stages.after{index}]\nkind = \"decimate\"\nfrom = \"{name}\"\nby = 2\n");
            outputs += &format!("after{index} = \"after{index}\"\n");
        }
    }
    (stages, outputs)
}

fn fold(name: &str, stream: &Stream, tokens: u64, rng: &mut ChaCha8Rng) -> String {
    let axis = stream.shape.axes.first().filter(|_| rng.random_ratio(1, 3));
    let over =
        format!("over = {tokens}\n{}", axis.map_or(String::new(), |it| format!("axis = \"{}\"", it.name)));
    let arguments = match rng.random_range(0..5) {
        0 => format!("kind = \"decimate\"\nby = {tokens}\nphase = {}", rng.random_range(0..tokens)),
        1 => format!("kind = \"mean\"\n{over}"),
        2 if !stream.shape.elem.is_complex() => format!("kind = \"max\"\n{over}"),
        3 => format!("kind = \"sum\"\noverflow = \"saturate\"\n{over}"),
        _ => format!("kind = \"sum\"\noverflow = \"wrap\"\n{over}"),
    };
    let delay = [0, 0, 5].choose(rng).expect("a choice");
    format!("\n[stages.{name}]\nfrom = {{ stream = \"{}\", delay = {delay} }}\n{arguments}\n", stream.name)
}

/// A stage that makes the stream thin, and one that needs all its tokens at once.
fn gathering(name: &str, stream: &Stream, tokens: u64, rng: &mut ChaCha8Rng) -> String {
    const THINNING: u64 = 16;
    let axis = stream.shape.axes.first();
    let shape = axis.map_or("u8".into(), |axis| format!("u8[{}={}]", axis.name, axis.len));
    let mut scramble = |name: &str, from: &str, pop: u64, peek: u64| {
        let independent: Vec<_> = axis.iter().filter(|_| rng.random()).map(|axis| &axis.name).collect();
        format!(
            "\n[stages.{name}]\nkind = \"scramble\"\nfrom = \"{from}\"\npop = [{pop}]\npeek = [{peek}]\n\
             push = [1]\nwrites = [\"{shape}\"]\nindependent = {independent:?}\n"
        )
    };
    let (thin, peek) = (format!("{name}_thin"), tokens.div_ceil(THINNING));
    let pop = if tokens.is_multiple_of(3) { peek.div_ceil(4) } else { peek };
    scramble(&thin, &stream.name, THINNING, THINNING) + &scramble(name, &thin, pop, peek)
}

/// A stage that joins a stream with what that stream was, or the stage itself gave, so many tokens before.
fn echo(name: &str, stream: &Stream, tokens: u64, rng: &mut ChaCha8Rng) -> String {
    let (present, shape) = (&stream.name, &stream.shape);
    let past = if rng.random() { present } else { name };
    format!(
        "\n[stages.{name}]\nkind = \"scramble\"\n\
         from = [\"{present}\", {{ stream = \"{past}\", token = \"{shape}\", delay = {tokens} }}]\n\
         pop = [1, 1]\npeek = [1, 1]\npush = [1]\nwrites = [\"{shape}\"]\nindependent = []\n"
    )
}
