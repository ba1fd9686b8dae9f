//! An operator who changes tables as the scenario says.

use bytes::Bytes;
use retune_graph::{Graph, Position};
use retune_harness::scenario::Updates;
use retune_protocol::Operator;
use retune_protocol::request::Request;
use retune_protocol::view::TableEntry;

#[derive(Default)]
pub struct Updater {
    begun: usize,
    /// The request that awaits a reply.
    awaited: Option<u64>,
    /// The version that it stages, and the position to ask for next.
    staged: Option<(TableEntry, Option<Position>)>,
    pub refused: usize,
}

impl Updater {
    /// `position` says what falls due at a time.
    pub fn step(
        &mut self,
        operator: &mut Operator,
        updates: &Updates,
        graph: &Graph,
        time: f64,
        position: impl Fn(f64) -> Position,
    ) {
        let Some(run) = operator.resolved().view.run_id() else { return };
        if let Some(id) = self.awaited {
            let Some(reply) = operator.reply(id) else { return };
            self.refused += usize::from(reply.is_err());
            self.awaited = self.staged.take().filter(|_| reply.is_ok()).map(|(entry, at)| {
                operator.upload(run, entry.hash, contents(entry.update, entry.bytes));
                operator.request(Request::SetTable { run, update: entry.update, at })
            });
        } else if self.begun < updates.count && time >= updates.first + self.begun as f64 * updates.every {
            let table =
                graph.table(&updates.tables[self.begun % updates.tables.len()]).expect("such a table");
            self.begun += 1;
            let update = (graph.tables.len() + self.begun) as u64;
            let entry = TableEntry::new(
                update,
                table.0,
                &contents(update, graph[table].shape.bytes()),
                String::new(),
            );
            let at = updates.ahead.map(|ahead| position(time + ahead));
            let id = operator.request(Request::StageTable { run, entry: entry.clone() });
            (self.awaited, self.staged) = (Some(id), Some((entry, at)));
        }
    }
}

/// They differ from update to update, so that the nodes have to fetch each.
fn contents(update: u64, bytes: usize) -> Bytes {
    vec![update as u8; bytes].into()
}
