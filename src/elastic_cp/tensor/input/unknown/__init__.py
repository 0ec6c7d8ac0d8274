"""The list of `--unknown`, on its way from the user's file to the weights of a tensor's cells.

declared   the list as jobs, results and datasets keep it, whatever their modes and their period
reading    from a file or a table
matching   which of its columns are a tensor's modes
folding    its ranges of time as shares of the cells
darkness   the input's rows that lie where it says that nothing was observed
"""
