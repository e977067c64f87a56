// Package provision creates the keys and configuration of a consortium, in
// memory. Its steps are those that distrustful companies run separately:
//
//  1. Each company calls GenerateCompany and publishes its manifest.
//  2. Each company chooses its seats with AssignSeats.
//  3. One member of each collection calls ProposeCollection, and every member
//     checks and signs the proposal with SignProposal.
//  4. Each company calls Join, and builds its node configurations and client
//     profiles from the resulting Member.
//
// ProvisionConsortium runs all steps in one process.
//
// Invariants: a company's output names only its own collections and their
// members; only executors receive shares of collection keys and release keys; all
// randomness and time come from the Environment.
package provision
