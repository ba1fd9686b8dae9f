//! Compiling a piece's loops takes little memory, whatever the slice.
#![allow(unsafe_code)] // An allocator that counts.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use retune_graph::{Program, Slice, StageId};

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
