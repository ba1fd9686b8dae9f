//! `retune check`

use miette::Result;
use retune_graph::TableId;

use crate::program::ProgramArgs;
use crate::text::print;

#[derive(clap::Args)]
pub struct Check {
    #[command(flatten)]
    program: ProgramArgs,
}

impl Check {
    pub fn run(self) -> Result<()> {
        let loaded = self.program.load()?;
        // Defaults cannot be wrong, and may be slow to make.
        for table in
            (0..loaded.graph.tables.len()).map(TableId).filter(|&table| loaded.table_file(table).is_some())
        {
            loaded.table(table)?;
        }
        print(&format!("{} is valid\n\n{}", loaded.program.file, loaded.graph))
    }
}
