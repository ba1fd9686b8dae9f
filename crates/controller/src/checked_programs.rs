//! The graphs of the running programs, which a standby makes ahead of its election.
//!
//! A program may take many seconds to check, and a new leader answers nobody until it has checked them all.

use std::sync::{Arc, Mutex, MutexGuard};

use retune_graph::{Graph, Program};
use retune_protocol::view::View;
use retune_protocol::{ResolvedView, ViewVersion};

/// A static, because a machine takes its way to make graphs as a plain function.
static CACHE: Mutex<Cache> = Mutex::new(Cache { entries: Vec::new(), prepared_for: None, is_busy: false });

struct Cache {
    entries: Vec<Entry>,
    /// The version that last changed the programs of the view.
    prepared_for: Option<ViewVersion>,
    is_busy: bool,
}

struct Entry {
    program: Program,
    graph: Arc<Graph>,
    is_needed: bool,
}

fn cache() -> MutexGuard<'static, Cache> {
    CACHE.lock().expect("nothing panics under this lock")
}

/// Checks the view's new programs on another thread, and forgets those that it no longer has.
pub fn prepare(view: View) {
    let (mut state, changed) = (cache(), view.run.changed.max(view.amendments.changed));
    if state.is_busy || state.prepared_for.replace(changed) == Some(changed) {
        return;
    }
    state.is_busy = true;
    retune_shell::spawn_checker(Box::new(move || {
        ResolvedView::new(view, build_and_keep);
        let mut state = cache();
        state.entries.retain_mut(|entry| std::mem::take(&mut entry.is_needed));
        state.is_busy = false;
        tracing::info!(programs = state.entries.len(), "checked the running programs");
    }));
}

fn build_and_keep(program: &Program) -> Result<Arc<Graph>, String> {
    let graph = build(program)?;
    let entries = &mut cache().entries;
    entries.retain(|entry| entry.program != *program);
    entries.push(Entry { program: program.clone(), graph: graph.clone(), is_needed: true });
    Ok(graph)
}

/// Gives the graph that was made ahead, or else makes one.
pub fn build(program: &Program) -> Result<Arc<Graph>, String> {
    let known =
        cache().entries.iter().find(|entry| entry.program == *program).map(|entry| entry.graph.clone());
    known.map_or_else(|| retune_shell::build(program), Ok)
}
