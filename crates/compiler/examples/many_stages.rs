//! Times checking and planning programs of many small stages, for eight nodes, in processor time.
//!
//! `cargo run --release -p retune-compiler --example many_stages -- 250 1000 10000`

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use retune_compiler::{Layout, Machines, Proposal, Style, best};
use retune_graph::Program;
use rustix::time::{ClockId, clock_gettime};

/// The kind and the reads of stage number `at`, which may read earlier stages as `s0`, `s1` and so on.
type Shape = fn(usize) -> String;

const SHAPES: [(&str, Shape); 4] = [
    ("pipeline", |at| format!("kind = 'scale', by = 0.5, from = 's{}'", at - 1)),
    ("with state", |at| match at % 2 {
        0 => format!("kind = 'smooth', weight = 0.5, from = 's{}'", at - 1),
        _ => format!("kind = 'scale', by = 0.5, from = 's{}'", at - 1),
    }),
    ("mesh", |at| format!("kind = 'add', from = ['s{}', 's{}']", at - 1, at.saturating_sub(17))),
    ("loops", |at| match at % 2 {
        0 => format!("kind = 'scale', by = 0.5, from = 's{}'", at - 1),
        _ => format!("kind = 'add', from = ['s{}', {{ stream = 's{}', delay = 1 }}]", at - 1, at + 1),
    }),
];

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let machines = Machines::alike(8);
    for count in std::env::args().skip(1) {
        let count: usize = count.parse()?;
        for (name, shape) in SHAPES {
            let mut text = format!("inputs.s0 = 'f32[channel=16]'\noutputs.last = 's{count}'\n[stages]\n");
            (1..=count).try_for_each(|at| writeln!(text, "s{at} = {{ {} }}", shape(at)))?;

            let start = processor_time();
            let graph = Arc::new(retune_stages::build(&Program { text, ..Program::default() })?);
            let checked = processor_time() - start;
            let pieces = best(&graph, &machines)?.1.plan().pieces.len();
            let planned = processor_time() - start - checked;
            let unfused = Style::from(Layout::Unfused).choices(&graph, &machines);
            let _ = Proposal::new(&graph, &unfused, &machines);
            let unfused = processor_time() - start - checked - planned;
            println!(
                "{count:6} {name:11} check {checked:8.1?}  best {planned:8.1?} ({pieces} pieces)  unfused {unfused:8.1?}"
            );
        }
    }
    Ok(())
}
