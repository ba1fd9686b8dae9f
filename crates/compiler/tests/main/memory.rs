//! A plan's memory is that of its worst position.

use std::sync::Arc;

use retune_compiler::{Machines, PROCESS_BYTES, best};
use retune_graph::{Graph, Position, Program};

/// Tokens of 1 KiB.
fn build(stages: &str) -> Arc<Graph> {
    let text = format!("frame = 256\ninputs.x = 'f32[lane=256]'\noutputs.out = 'out'\n[stages]\n{stages}");
    Arc::new(retune_stages::build(&Program { text, ..Program::default() }).unwrap())
}

/// Three nodes with this `--memory`.
fn nodes(mib: u64) -> Machines {
    let mut machines = Machines::alike(3);
    machines.nodes.iter_mut().for_each(|node| node.memory_bytes = (mib << 20) - PROCESS_BYTES);
    machines
}

fn initial_tokens(count: u64) -> Arc<Graph> {
    build(&format!("out = {{ kind = 'copy', from = [{{ stream = 'x', delay = {count} }}] }}"))
}

fn rare_firing(count: u64) -> Arc<Graph> {
    build(&format!(
        "mean = {{ from = 'x', over = {count} }}
         burst = {{ kind = 'repeat', from = 'mean', times = {count} }}
         out = {{ kind = 'smooth', from = 'burst', weight = 0.5 }}"
    ))
}

fn feedback(count: u64) -> Arc<Graph> {
    build(&format!(
        "out = {{ kind = 'add', from = ['x', {{ stream = 'fainter', delay = {count} }}] }}
         fainter = {{ kind = 'scale', from = 'out', by = 0.5 }}"
    ))
}

#[test]
fn what_comes_at_once_or_piles_up_is_refused_with_a_size_that_will_do() {
    for program in [initial_tokens, rare_firing, feedback] {
        assert!(best(&program(1000), &nodes(128)).is_ok());
        let large = program(400_000);
        let refusal = best(&large, &nodes(128)).map(drop).unwrap_err().0;
        let mib = refusal.split(' ').nth(4).unwrap().parse().unwrap();
        assert!(best(&large, &nodes(mib)).is_ok(), "{refusal}");
    }
}

#[test]
fn the_first_unit_counts_only_until_the_floor_has_passed_it() {
    assert!(best(&initial_tokens(400_000), &Machines { floor: Position(4096), ..nodes(128) }).is_ok());
}
