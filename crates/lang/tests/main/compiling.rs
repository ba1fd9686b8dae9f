//! Compiling a piece's loops takes little memory, whatever the slice, and a written stage no more than was counted.
#![allow(unsafe_code)] // An allocator that counts.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use retune_graph::{Chain, Graph, Program, Slice, StageId};

thread_local! {
    /// What this thread has allocated and not freed: now, and at most.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(change: isize) {
    let (now, most) = HELD.get();
    HELD.set((now + change, most.max(now + change)));
}

// SAFETY: the system's allocator does all the work.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller's duties are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: as above.
        unsafe { System.dealloc(start, layout) }
    }
}

/// The most that compiling the loops of these stages holds at once, in MiB.
fn peak_mib(lanes: usize, stages: &str) -> isize {
    let text = format!("inputs.x = 'u32[lane={lanes}]'\noutputs.y = 'y'\n[stages]\n{stages}");
    let graph = retune_stages::build(&Program { text, ..Program::default() }).unwrap();
    let stages = Vec::from_iter((0..graph.stages.len()).map(StageId));
    HELD.set((0, 0));
    retune_lang::subgraphs(&graph, &stages, &Slice::default());
    HELD.get().1 >> 20
}

/// Lanes that are too few to fill a vector are written out, and each of their numbers is then gathered from afar.
#[test]
fn a_long_period_of_few_lanes_is_compiled_in_little_memory() {
    let stages = "scaled = { kind = 'scale', from = 'x', by = 3, overflow = 'wrap' }
        y = { kind = 'sum', from = 'scaled', over = 100, overflow = 'wrap' }";
    for lanes in 1..=17 {
        let mib = peak_mib(lanes, stages);
        assert!(mib < 12, "{lanes} lanes took {mib} MiB");
    }
}

#[test]
fn a_long_window_of_single_numbers_is_compiled_in_little_memory() {
    for over in [101, 201, 301, 601, 2001] {
        let mib =
            peak_mib(1, &format!("y = {{ kind = 'sum', from = 'x', over = {over}, overflow = 'wrap' }}"));
        assert!(mib < 12, "a sum over {over} took {mib} MiB");
    }
}

/// A row of `count` stages, each with these ports and lines.
fn written(token: &str, count: usize, ports: &str, lines: &str) -> Graph {
    let mut text = format!("inputs.s0 = '{token}'\noutputs.y = 's{count}'\n[stages]\n");
    text.extend((0..count).map(|at| format!("s{} = {{ kind = 'own.py', from = 's{at}' }}\n", at + 1)));
    let includes = [("own.py".into(), format!("@stage\ndef f({ports}):\n    v = x[0]\n{lines}"))].into();
    retune_stages::build(&Program { text, includes, ..Program::default() }).unwrap()
}

/// The most that building the first kernel holds at once, in MiB.
fn kernel_peak_mib(graph: &Graph) -> usize {
    let stages = Vec::from_iter((0..graph.stages.len()).map(StageId));
    let recipe = graph.stages[0].op.recipe(&Chain { graph, stages: &stages, slice: &Slice::default() });
    HELD.set((0, 0));
    recipe.unwrap().build(&[]);
    HELD.get().1 as usize >> 20
}

#[test]
fn a_stage_with_many_scattered_loads_or_stores_takes_about_what_was_counted() {
    let lines = |line: &str| String::from_iter((0..501).map(|at| line.replace('#', &at.to_string())));
    let cases = [
        ("pop=501", "push=1", lines("    v += x[#]\n") + "    y[0] = v\n"),
        ("pop=1", "push=501", lines("    y[#] = v\n")),
        ("pop=1", "push=501", format!("    if v == 3:\n{}", lines("        y[#] = v\n"))),
    ];
    for (pop, push, lines) in cases {
        for (elem, axes) in [("u32", ""), ("cf32", "[lane=5]")] {
            let ports = format!("x: Read({elem}[...], {pop}), y: Write({elem}[...], {push})");
            let graph = written(&format!("{elem}{axes}"), 1, &ports, &lines);
            let (mib, counted) = (kernel_peak_mib(&graph), graph.expense.node_bytes() >> 20);
            assert!(mib <= counted + counted / 8, "{ports} took {mib} MiB, and {counted} were counted");
        }
    }
}

/// Only the largest of them is counted.
#[test]
fn a_row_of_written_stages_is_not_fused_into_a_loop_that_takes_much_memory() {
    let lines = "    v = tan(v)\n".repeat(100) + "    y[0] = v\n";
    let mib = kernel_peak_mib(&written("f32[lane=37]", 32, "x: Read(f32[...]), y: Write(f32[...])", &lines));
    assert!(mib < 20, "it took {mib} MiB");
}
