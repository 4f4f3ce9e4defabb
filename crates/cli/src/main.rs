//! The `quillmark` program.

#[global_allocator]
static ALLOCATOR: qm_alloc::Reusing = qm_alloc::Reusing::new();

fn main() -> std::process::ExitCode {
    quillmark::main()
}
