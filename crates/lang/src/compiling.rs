//! The memory that compiling a body takes: estimates of it, and turns, so that many threads do not take it at once.
//!
//! A plan counts it for the largest written stage. Loops that join several stages depend on the slice and are not
//! counted, so they are kept small enough for a node's reserve.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

use crate::copy::{compiled_steps, fits_variables, gains_from_unrolling};
use crate::ir::{ArrayId, Body, Home, Step, for_each_step};

/// The most that a subgraph's loop may take.
pub const MAX_LOOP_BYTES: usize = 10 << 20;

const BYTES_PER_STEP: usize = 4 << 10;
/// Beyond that, for each number that is loaded or stored.
const BYTES_PER_ACCESS: usize = 4 << 10;
/// The same if its lanes are not neighbours in memory, so that each has instructions of its own.
const BYTES_PER_SCATTERED_ACCESS: usize = 26 << 10;
/// A store that some lanes may skip loads what was there, blends the two, and stores that.
const ACCESSES_PER_MASKED_STORE: usize = 3;

static BYTES_WITHOUT_TURN: AtomicUsize = AtomicUsize::new(usize::MAX);

/// From now on, this process's threads take turns to compile whatever takes more than `bytes`.
pub fn compile_in_turns_beyond(bytes: usize) {
    BYTES_WITHOUT_TURN.store(bytes, Relaxed);
}

/// Runs `compile`, which is estimated to take `bytes`, in its turn.
///
/// A stage that is larger than any loop can take seconds, so only others like it wait for it.
pub fn in_turn<T>(bytes: usize, compile: impl FnOnce() -> T) -> T {
    static TURNS: [Mutex<()>; 2] = [const { Mutex::new(()) }; 2];
    if bytes <= BYTES_WITHOUT_TURN.load(Relaxed) {
        return compile();
    }
    let _turn = TURNS[usize::from(bytes > MAX_LOOP_BYTES)].lock().unwrap_or_else(PoisonError::into_inner);
    let code = compile();
    return_freed_memory();
    code
}

/// The GNU allocator keeps what a thread has freed for that thread, so taking turns would otherwise save nothing.
#[allow(unsafe_code)] // The standard library has no such call.
fn return_freed_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        unsafe extern "C" {
            safe fn malloc_trim(kept_bytes: usize) -> std::ffi::c_int;
        }
        malloc_trim(0);
    }
}

/// For a written stage, on any slice. Its short writes are kept in variables.
pub fn stage_bytes(body: &Body) -> usize {
    estimate(body, |id| !(matches!(body[id].home, Home::Write(_)) && fits_variables(body, id)))
}

/// For a subgraph's loop. `is_scattered` says whether the lanes of a vector lie apart in its tokens.
pub fn loop_bytes(body: &Body, is_scattered: bool) -> usize {
    // Numbers pass between its stages by way of variables, which leave no trace in the code.
    let mut moves = 0;
    for_each_step(&body.steps, &mut |step| {
        moves += usize::from(matches!(step, Step::Get(..) | Step::Set(..)))
    });
    estimate(body, |_| is_scattered) - moves * BYTES_PER_STEP
}

fn estimate(body: &Body, is_scattered: impl Fn(ArrayId) -> bool) -> usize {
    let bytes_each = body.arrays.iter().enumerate().map(|(id, array)| match array.home {
        Home::Local | Home::Constant(_) => BYTES_PER_ACCESS,
        _ if is_scattered(ArrayId(id)) => BYTES_PER_SCATTERED_ACCESS,
        _ => BYTES_PER_ACCESS,
    });
    let accesses = Accesses { body, bytes_each: bytes_each.collect(), unrolls: gains_from_unrolling(body) };
    compiled_steps(body) as usize * BYTES_PER_STEP + accesses.bytes(&body.steps, false)
}

struct Accesses<'a> {
    body: &'a Body,
    /// By array.
    bytes_each: Vec<usize>,
    unrolls: bool,
}

impl Accesses<'_> {
    fn bytes(&self, steps: &[Step], is_masked: bool) -> usize {
        let bytes = |step: &Step| match step {
            Step::Load(from) => from.parts.len() * self.bytes_each[from.array.0],
            Step::Store(to) => {
                let accesses = if is_masked { ACCESSES_PER_MASKED_STORE } else { 1 };
                accesses * to.parts.len() * self.bytes_each[to.array.0]
            }
            Step::If { then, otherwise, .. } => self.bytes(then, true) + self.bytes(otherwise, true),
            Step::Scope(_, within) => self.bytes(within, true),
            Step::Repeat { count, body, .. } => {
                let turns = self.body[*count].constant;
                let copies = turns.filter(|_| self.unrolls).map_or(1, |turns| (turns as i64).max(1));
                copies as usize * self.bytes(body, is_masked || turns.is_none())
            }
            _ => 0,
        };
        steps.iter().map(bytes).sum()
    }
}
